# A drill didn't report a branch that lacked an ancestor's pack

Found by an independent tester, who copied a bucket without one pack of an erased parent. The branch gave `DAMAGED`, and the report of `--take-over-store` named no database.

**Cause.** Only a head's own objects were looked for.

**Fix.** With that option, a rebuild also looks for the packs that each branch uses.

**Cost.** It reads each branch's snapshots, and lists each of its lenders' objects.

**Test.** `catalog_recovery::other_stores::a_drill_reports_a_branch_that_lacks_its_ancestors_packs`.
