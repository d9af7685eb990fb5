# A rebuild erased an undeleted database

An independent test of the operator's tools found it.

**It showed** as a database that had taken 10 commits since its undeletion, and was erased just after a rebuild whose backup lacked that.

**Cause.** The rebuild took in the commits, but left the row in the trash with its old deadline.

**Fix.** A row that was asleep in the trash and has committed in a later wake is brought back, and reported. All other trash starts its window again.

**Cost.** A deleted database may be kept for one more window after each rebuild.

**Test.** `catalog_recovery::names::a_database_that_has_committed_since_its_deletion_is_back_and_other_trash_gets_a_new_window`.
