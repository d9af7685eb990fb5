# A rebuild dropped the commits of a copy

An independent test of the operator's tools found it.

**It showed** as a copy with none of its 10 uploaded commits after a rebuild, and a report with no finding.

**Cause.** A copy keeps its source's keys, so its first head bears the source's generation while its row starts at 0. The rebuild looked only at objects of the
recorded head's generation or later, and so skipped the copy's own heads.

**Fix.** It looks from the lower of that generation and the row's. Wherever heads are compared, one that another database wrote counts as generation 0. Rows and
keys are unchanged, so stored copies are covered too.

**Cost.** None.

**Test.** `catalog_recovery::heads::a_copy_keeps_the_commits_that_it_uploaded_after_the_backup`.
