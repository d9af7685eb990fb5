# A script was refused after part of it had committed

An independent test of clients' records under faults found it. A script got "retry after 1134 ms" with 24 inserts committed.

**Cause.** Its one result was the failing statement's error.

**Fix.** After a script's first commit, a refusal or an abort becomes `OUTCOME_UNKNOWN`, with the statement's number.

**Test.** `streams::a_script_that_has_committed_is_never_refused`, in the engine's tests.
