# One hung upload failed a large commit

An independent tester found it, while trying to break a fix. One hung request to a sound store failed a large transaction, which then committed nothing.

**Cause.** A hang with no other upload beside it was blamed on the store, and so [got no second try](bug-hung-store-keeps-large-transactions-for-two-turns.md).

**Fix.** Before the store is blamed, it gets 4 s for one more upload of 1 MiB, under the transaction's own prefix. If it takes that, the gateway tries the request again, as it does beside other uploads.

**Cost.** A large transaction on a hung store is refused 4 s later.

**Left.** As in earlier releases, a request that the gateway can't repeat gets 503 after 20 s, such as a `COMMIT` by itself. That bounds the write lock.

**Test.** The scene `a_large_commit_gets_a_second_try_after_one_hung_upload_to_a_quiet_store`.
