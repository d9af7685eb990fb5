# A failed `ROLLBACK` and a description crashed a compute

An independent tester found it. A concurrent transaction wrote a row, and then sent a `ROLLBACK` of 4 MiB that failed. The next `describe` ended the process.

**Cause.** A `ROLLBACK` is the one statement that runs tentatively with no room in the transcript, since it should end the transaction. When it failed, the transcript was dropped, and `take_lock` expected one.

**Fix.** A failed `ROLLBACK` has read and changed nothing, so the transcript stays without it. `take_lock` with no transcript is a conflict, and no panic. The other assertions on a request's path were read, and no input was found that reaches one.

**Test.** `concurrent::a_statement_that_fails_past_the_transcripts_room_leaves_its_transaction_whole`.
