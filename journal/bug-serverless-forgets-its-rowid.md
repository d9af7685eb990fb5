# A serverless connection forgot its last rowid, and its wish for foreign keys

An independent tester found it. After one network error, `last_insert_rowid()` was 0, and a child was stored under no parent. The stream's own `foreign_keys = ON` no longer counted, so its cascades were refused under a guarded token.

**Cause.** The spare baton in the client's URL held a list of chosen fields, which lacked these.

**Fix.** It holds all of the stream's state but for its transaction, its stored SQL and its count of commits.

**Cost.** A serverless driver's `base_url` now changes with each write, which costs a browser a preflight. So a wrong `--public-url` behind a proxy that hides `Host` shows after the first write, and not only in a transaction.
A spare that has no settings is dropped once its secret has been retired, or a rotation would stop each idle connection for good. Its rowid is then 0.

**Tests.** In `clients::failures::habits`: `serverless_keeps_its_last_rowid_through_a_network_error` and `serverless_keeps_its_wish_for_foreign_keys_through_a_network_error`.
