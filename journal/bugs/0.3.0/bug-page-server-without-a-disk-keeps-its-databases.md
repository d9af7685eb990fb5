# A page server without a disk kept its databases

Found by an independent tester. With one server's disk full or gone, a large commit was never uploaded. Branches and suspends failed, and in the end commits did.

**Cause.** A large transaction's checkpoint needs a scratch file, and the keeper tried again for ever.

**Fix.** After a failure of a scratch file, the server asks the catalog to move that database. It doesn't call itself unready, since its other databases need no disk, and every server's may be full.

**Cost.** The move waits 2 s, and the database is then cold.

**Test.** `a_page_server_with_a_full_disk_gives_away_a_database_that_has_a_large_commit`.

**Left.** The server is still listed as `healthy`. Its log names the cause.
