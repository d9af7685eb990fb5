# The checker flagged a branch of a stopped database

A 30-minute fault run of 29015581 failed `Errors` twice. During `two-old-log-disks`, a branch of a database that lacked a commit got `DAMAGED`.

**Cause.** The checker was wrong. Such a database [refuses every request](../../../docs/log.md), and a branch must hold every acknowledged commit. But a failed create is recorded under the new database, which no fault had touched.

**Fix.** A create may get that error while the database that the message names may have a hole, by the same rule as that database's own requests. The load checks that the named one is the call's source.

**Cost.** None.

**Test.** `check::tests::a_branch_meets_a_hole_only_while_its_source_may_have_one`, with five histories that must still fail.
