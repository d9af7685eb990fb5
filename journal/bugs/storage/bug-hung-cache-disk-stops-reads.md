# A hung cache disk stopped reads

An independent test of storage replaced a page server's cached files with pipes. Every scan then gave 503, though the store was well.

**Cause.** A read waited for the disk without a limit, and only then asked the store. Checkpoints waited for it too, and files were removed on the runtime's own threads.

**Fix.** Whatever the disk hasn't done in 250 ms is a miss, and while anything is overdue the disk is passed over. Its writes and removals have threads of their own, and its folder is made again if it has gone.

**Cost.** A disk that takes over 250 ms sends reads to the store.

**Test.** `reads_go_to_the_store_while_the_cache_disk_hangs`.
