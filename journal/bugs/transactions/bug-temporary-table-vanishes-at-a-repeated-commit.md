# A temporary table vanished at a repeated `COMMIT`

An independent tester found it. A transaction made a temporary copy of a table, and the answer to its `COMMIT` was lost. The repeat succeeded, and a `DELETE` then emptied the real table.

**Cause.** A baton told only of temporary objects that had committed.

**Fix.** The baton also says whether the open transaction has touched the temporary schema. A stream that carries on from such a baton expires, unless the transaction is known to be rolled back. That covers a `ROLLBACK` after `OUTCOME_UNKNOWN`, and a serverless driver's spare baton. The field is a new tag of the session's protobuf, which an older node skips.

Counting the objects from their creation was simpler, but a fail-over would then expire streams that can just run their transaction again.

**Test.** `lone_commits::a_stream_expires_if_the_commit_whose_answer_it_lost_has_left_a_temporary_table`.
