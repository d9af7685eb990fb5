# The Python driver ran a refused script again over its own temporary rows

An independent tester found it. A script that staged payments in a temporary table applied each twice.

**Cause.** A refusal has committed nothing, but the stream keeps what the script did to temporary tables.

**Fix.** The driver repeats no script on a connection that has made temporary objects.

**Test.** `test_a_refused_script_is_not_repeated_over_temporary_rows`.
