# On slow disks, a writer's tail outgrew a small log

Found by the log simulator's seeds with slow disks, in about one of 400.

**How it showed.** A take-over or a roll-over never ended. Its 61 uncommitted records had no room beside their first copies.

**Cause.** An allowance is a node's credit plus what it has yet to sync, so it grows for as long as a disk is slow. The only other bound was 16 MiB, whatever the size of the log.

**Fix.** A writer keeps at most twice the largest record uncommitted, which is a quarter of the log (`Writer::admits`). A segment that is left for being slow now also doubles the writer's patience, as a stuck one does.
Without that, writers on a saturated disk left each new segment just before it would have committed.

**Cost.** None with a log of 64 MiB or more. With a smaller one, heavy writers wait sooner.

**Test.** The log simulator's seeds from 1,000,000,000 on. It checks the size of the tail at each append.
