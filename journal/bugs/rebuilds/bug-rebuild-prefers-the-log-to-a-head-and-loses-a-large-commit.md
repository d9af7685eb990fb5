# A rebuild preferred the log to a head, and lost a large commit

An independent test of the operator's tools found it.

**It showed** as a database that was `DAMAGED` after a rebuild, with no finding, though the store had a whole head of it.

**Cause.** A restarted log node offers records that it had trimmed. The rebuild took those for a way to more history, but a large commit's record only points to
objects, which had been swept.

**Fix.** A log node's answer says what each record needs of the store: a large commit's objects, or a restore's target. The rebuild leaves out any record whose
need isn't met, and reports it if no head covers it.

**Cost.** A log node reads all its records for a rebuild, where it used to read only their ends. One that takes too long gets twice the time.

**Test.** `catalog_recovery::heads::the_log_is_not_replayed_through_a_large_commit_whose_objects_are_gone`.
