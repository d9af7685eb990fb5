# An import called a broken NOT NULL damage

Found by an independent test of the command line and outside reports. A file with one such row was refused as damaged, if its table had an index that takes SQL to check.

**Cause.** The first finding of `PRAGMA integrity_check` was taken for damage, whatever it was.

**Fix.** Findings about a column's values are passed over. The check of one table stops at 100 findings, which could hide real damage, so the whole file is then checked with no limit.

**Cost.** That longer check, for such a file only.

**Test.** `broken_constraints_are_no_damage_and_hide_none`.
