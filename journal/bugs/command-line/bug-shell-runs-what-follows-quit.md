# The shell ran what followed `.quit`

Found by an independent test of the command line and outside reports. A paste of BEGIN, DELETE, `.quit` and COMMIT deleted the rows.

**Cause.** The prompt's inner loop didn't look whether the shell was done.

**Fix.** It does.

**Cost.** None.

**Test.** `nothing_runs_after_quit`.
