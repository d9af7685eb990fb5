# An export replaced a file without `--force`

Found by an independent test of the operator's tools. Two overlapping exports to one name both succeeded.

**Cause.** The name was tested before the download, and replaced after it.

**Fix.** The last rename refuses to replace a file. `tidewell credentials` had the same mistake.

**Cost.** None.

**Test.** `an_export_leaves_a_file_that_appears_meanwhile`.
