# A serverless connection forgets its last rowid (open in part)

An independent tester found it. After one network error, `last_insert_rowid()` was 0, and a child was stored under no parent. The stream's own `foreign_keys = ON` no longer counted, so its cascades were refused under a guarded token.

**Cause.** The spare baton in the client's URL held a list of chosen fields, which lacked these.

**Fix.** It holds all of the stream's state but for its transaction, its stored SQL and its counters.

**Cost.** A spare that holds only the wish for keys is dropped once its secret has been retired, or a rotation would stop each idle connection for good.

**A failed attempt.** The spare held the counters too, as of the last answer that arrived. Another tester lost the answer to an insert that had committed, and the next child went under the *previous* insert's row. The two losses leave the client sending the same bytes, and need different rowids. A foreign key catches 0, and not another row's id, so that was undone.

**Left untried.** Failing `last_insert_rowid()` after a loss, until the stream next inserts.

**Tests.** In `clients::failures::habits`: `serverless_keeps_its_wish_for_foreign_keys_through_a_network_error` and `serverless_gives_no_earlier_rowid_after_a_lost_answer`. `serverless_keeps_its_last_rowid_through_a_network_error` is expected to fail.
