# `regexp_replace` forgot its groups

An independent tester found it. A valid `$1` was refused if an earlier row's replacement had no `$`.

**Cause.** The program was kept beside the pattern, but built for the first row's replacement.

**Fix.** What is kept depends on the pattern alone. Its programs with groups and without are each built at their first use.

**Cost.** None.

**Test.** `extras::each_rows_replacement_has_the_patterns_groups`, in the engine's tests.
