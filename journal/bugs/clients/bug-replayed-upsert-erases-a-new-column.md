# A replayed upsert erased a new column

An independent tester found it. A copy had an unpushed upsert, a migration added and filled a column, and the copy pulled and pushed. The column was back at its default.

**Cause.** A pull replays an upsert as a deletion and an insert of the columns that it knew. The push has the bytes of a `REPLACE`.

**Fix.** After a pull, such a pair is refused if it puts any of the table's last columns back to its default. The receipt keeps a version of the schema that the copy is known to have pulled, and the check is off while that is the present one.

The version that the last push left would not do, since the copy may not have pulled it yet. So the receipt keeps two, and moves the later one up once the generation rises. Keeping the value in place of refusing would be wrong for a true `REPLACE`.

**Cost.** A sound pair that clears a last column is refused in a copy's first two generations, and in the two after a change of schema. Setting that default on the server cures it. Each deletion then also reads its row.

**Test.** `an_upsert_that_a_pull_has_replayed_erases_no_new_column`, and `a_last_column_goes_back_to_its_default_unless_it_may_be_new`.
