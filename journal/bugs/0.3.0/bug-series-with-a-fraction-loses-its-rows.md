# A series with a fraction lost its rows

An independent tester found it. `generate_series(0, 3.83)` gave no row under certain conditions with `OR`. So did a step of 0.

**Cause.** In such a plan SQLite compares the hidden columns with the arguments again, and the series gave back 3.

**Fix.** The code that all added tables share keeps their arguments, and gives them back unchanged.

**Cost.** A copy of each argument for each scan.

**Test.** `extras::a_series_keeps_its_rows_when_its_arguments_are_compared_again`, in the engine's tests. Its first form had bare columns as arguments, and passed without the fix.
