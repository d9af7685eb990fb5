# Hot writers take a page server past a small budget

[The journal](../../decisions/commits/copies-on-the-way.md#the-memory) listed it. It is still open.

With a budget of 96 MB, six databases wrote 29 MB of random keys each, in turn. The peak was 234 MB after two, 271 after four and 276 after six, so nothing leaks.

**Tried.** Two threads in place of one for each core gave 263 MB. Setting the allocator's delay before a purge to zero gave 284.

**The likely cause,** by the code: a checkpoint reserves at most half of `--ingest-mb`, but takes the same memory under any budget. That is its folded records, six batches of 8 MiB and up to fourteen packs. Scaling those with the budget wasn't tried.
