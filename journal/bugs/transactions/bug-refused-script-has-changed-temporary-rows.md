# A script that had changed temporary rows was told that it had done nothing

An independent tester found it. The script staged payments in a temporary table, and its next statement was refused. The driver sent it again, and each payment was applied twice.

**Cause.** Only a commit to the database turned a script's refusal into `OUTCOME_UNKNOWN`.

**Fix.** A write that ends outside a transaction, on a stream with a temporary schema, counts too, unless the request closes the stream. A write that changed nothing also counts, which errs on the safe side.

**Test.** `streams::a_script_that_has_changed_temporary_rows_is_not_told_that_it_did_nothing`.
