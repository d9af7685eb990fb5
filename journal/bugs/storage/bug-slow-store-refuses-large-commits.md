# A slow store had large commits refused

An independent test of storage gave the store a steady 2 MB/s. A commit of 60 MB got "uploads are stuck".

**Cause.** Each step of the upload had 20 s, and one step could wait for 14 packs that shared the bandwidth.

**Fix.** An upload is now stuck only if no bytes move for 20 s, and a packer [sends fewer packs at once](bug-slow-store-never-gets-a-checkpoint.md) while they are slow.

**Cost.** A large commit on a slow store holds the write lock for as long as its upload takes.

**Test.** The scene `a_store_that_is_slow_takes_a_large_commit_and_then_its_checkpoint`.
