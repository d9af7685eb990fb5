# A restored mark let a push into an import

An independent tester found it, while trying to break a fix. After a restore to before a copy's first push, an export or branch that later took the database's name took that copy's old writes, under a team's token.

**Cause.** The restore carried the copy's mark with no receipt, and such a mark passes as one of 7bae59b3's.

**Fix.** The commit that writes the owed marks gives each mark that has no receipt one which names the database. It describes no push, so repeats are judged as before.

**Cost.** That commit reads the table of marks, and adds a row of about 150 bytes for each such mark.

**Test.** `nor_one_that_was_made_after_a_restore_to_before_the_copys_first_push`, which failed before.
