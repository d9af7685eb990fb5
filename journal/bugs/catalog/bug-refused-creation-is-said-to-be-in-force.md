# A refused creation was said to be in force

An independent test of the fixes saw it once.

**It showed** while the store took no writes. Creating a database with `delete_protection`, under a name that was taken, got `OUTCOME_UNKNOWN` and "the change is in force".

**Cause.** The gateway judged the wait for the backup before it looked at the catalog's verdict.

**Fix.** A refusal is answered as such, whatever comes of that wait.

**Cost.** None.

**Test.** `catalog_recovery::names::a_taken_name_is_refused_as_such_while_the_store_takes_no_writes`.
