# A stalled scratch disk hung a compute's writer, and a page server's checkpoints

An independent tester found it. With the disk frozen, a statement that spilled kept its write lock for ever, whatever cancelled it. On a page server, six large transactions held all the blocking threads and the memory for checkpoints, so other databases could not be suspended. Both nodes stayed healthy and logged nothing.

**Cause.** Scratch files were made and written on the thread that needed them, with no limit. Both roles knew what to do about a disk that fails, but a stall gives no error.

**Fix.** Both use `ScratchFile` of `tidewell-direct-io`. Each call runs on a thread of the file's own, and its caller gives up after 8 s. Until that call ends, all others in the folder fail at once. A stall thus becomes the error that both roles already handle. A spill gathers 128 KiB for each hand-off, and keeps it in memory until the disk has taken it, so a rollback can still read it. Reads that the kernel's cache can answer (`RWF_NOWAIT`) stay on the caller's thread.

**Not chosen.** These were reasoned about, and not built.

- Parking the fiber in place of blocking its thread: not every user of a spill is on a fiber that may wait. A stall blocks threads only for its first 8 s.
- One pool of threads for the process: the simulator runs many nodes in one process, and a pool's threads would die with the node that had started them.
- The caches' limits of 250 and 500 ms: a cache has the store to fall back on, but here a false alarm fails a transaction or an import.

**Left.** On a file system that lacks `RWF_NOWAIT`, reads stay on the caller's thread, and one that reaches a stalled device still hangs.

**Tests.** `a_call_that_hangs_fails_and_so_do_the_others_in_its_folder_until_it_ends`, `a_disk_that_stalls_fails_the_work_that_needs_it` and `what_was_taken_stays_readable_when_the_disk_refuses_it`.

**What it broke.** A confined node waited 10 s for its helper, which was now longer than a scratch file's patience. So a paused helper was logged as a stalled disk, and its test failed. The helper now gets 5 s.
