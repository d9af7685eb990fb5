# A kept token was refused after an upload during a hold

**Found by** an independent tester. `rebuild accept --keep-tokens` didn't revive the tokens of a database that had got its file meanwhile.

**Cause.** The upload passed the suspended epoch on, but not the key that remembers the earlier one.

**Fix.** An upload uses [the same hand-over as a reset](bug-upload-drops-the-expiry.md).

**Cost.** None.

**Test.** `holds::tokens_that_are_kept_open_a_database_that_got_its_file_during_the_hold`, which shows the old result before version 8.
