# A new replica was stale until its first pull

The manual listed this as a limit: a new replica could lack 64 commits, and a large one was empty.

**Cause.** Its file was the start of its generation.

**Fix and cost.** [It gets the newest state](../../decisions/clients/stops.md#first-files-and-new-tokens), and its first pull commits nothing older.

**Test.** `a_new_replica_has_every_commit_before_its_first_sync` and `a_first_pull_commits_nothing_older_than_the_first_file`.
