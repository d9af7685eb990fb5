# A take-over that had been superseded opened segments for ever

Found by the log simulator's seeds with slow disks.

**How it showed.** Long after the database had gone idle, an old compute was still sending its tail to the log nodes. No commit was at risk.

**Cause.** The compute had missed the news of a later term. It would have learned of that from its `Switch`, but the log nodes dropped each of its segments, as superseded, before their slow disks had synced it.

**Fix.** A writer reads its row after every eighth segment that it fails to start (`writer/src/writer/switching.rs`), as it already did while sealing.

**Cost.** While no segment can be opened, each waiting writer reads its row about every four seconds.

**Test.** The log simulator's seeds from 1,000,000,000 on, which fail within the first few hundred without it.
