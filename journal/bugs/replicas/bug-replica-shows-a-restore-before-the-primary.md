# A stalled disk kept a primary behind its replica

The fault run found it (seed 20270108), and an independent test then froze a compute's disk during some surveys and a restore. The primary stayed behind its replica until the thaw.

**Cause.** The window of [the busy primary](bug-replica-reads-ahead-of-a-busy-primary.md) was held open, because surveys made their scratch files on tokio's own threads, and all of those waited for the disk.

**Fix.** That window is closed. Besides, a `Scratch` file is now made at its first write and closed on a blocking thread, so surveys, spools and imports can't hold up the runtime.

**Cost.** Nothing.

**Test.** `a_primary_whose_background_threads_starve_shows_every_restore_that_its_replica_has_shown`, which starves the same threads without needing root.
