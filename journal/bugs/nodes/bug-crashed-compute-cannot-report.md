# A crashed compute could not say which database it had worked for

Once every confined node had a helper process, `a_database_that_keeps_crashing_computes_is_set_aside_until_it_is_reinstated` failed. No database was set aside, so one could have crashed every compute in turn.

**Cause.** A crash replaces the process with a run that reports it. That run wasn't told that it was confined already, as other starts in place are. It tried to start a helper, which its inherited filter forbids, and ended.

**Fix.** The crash's handler passes on the same variable as any other start in place.
