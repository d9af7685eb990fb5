# Django committed a block past a write that had failed

It was found by reading django-libsql-backend 0.1.3, in search of a cure for its rollbacks. Over HTTP, a block's credit broke a unique key. Its debit committed, and the program saw no error.

**Cause.** The backend sends a block's writes as one batch between `BEGIN` and `COMMIT`. It sets no conditions, and never reads a step's error.

**Fix.** That batch has a form of its own: it goes to `v1/batch`, with `PRAGMA foreign_keys = ON` just after its `BEGIN`, where that has no effect. The gateway stops such a batch at its first failure, and tells of that by status.

**Cost.** None.

**Test.** `clients::failures::django::it_commits_nothing_of_a_block_whose_write_has_failed`.
