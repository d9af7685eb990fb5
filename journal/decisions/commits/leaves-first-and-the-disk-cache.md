# Hot writers whose indexes outgrow memory: leaves first, the fill, and a disk cache on the compute

**Problem.** A hot writer adds 5,700 rows a second, and each goes to a random one of the 250,000 leaves that a UUID index has at 8 GiB. Ten such writers need 57,000 leaves a second out of 10 GB, and a compute had 1 GB for pages.
Each miss was found under the write lock, and cost a call to the page server. The writers' leaves also went through the clock that all databases share, which then turned every few seconds and dropped the neighbours' pages.

## The design

1. **Leaves first.** Before a request queues for the lock, the compute works out which leaves its writes will need, and gathers them in one batch.
2. **The fill.** A database that keeps missing also gets the siblings of its missed leaves. The page server has just read their group, so they will never be cheaper.
3. **The disk cache.** Such a database has a *shelf*: a nameless file for the pages that memory can't hold. A page that changes isn't written again at once. Its differences wait in memory.
4. **The clock** takes from databases with shelves first, since a miss costs them a read of the local disk and costs others a trip to the store.

## Invariants

1. Leaves first and the fill only bring pages into the cache. They change no answer, and a request waits for them only for a bounded time.
2. A shelf holds only committed pages. Each has the position since which it has been right, and is right from there to `merged`. So it answers for a page at a position only within that range.
3. Every merged change to a page either adds a difference to its copy on the shelf, or removes that copy. No other path changes a cached page.
4. A page that comes back is checked against a checksum in memory. A failed, damaged, late or full disk gives a miss, and never an error or a longer wait than its time limit.
5. No lock is held during I/O, and no commit waits for a write.
6. A shelf's file has no name, and its index is only in memory. So nothing outlives the process, and no other database ever has its blocks.
7. A page that leaves both memory and the shelf raises `dropped_since`, as before.
8. The index, the differences and the pages that wait to be written all count against `--cache-mb`, and take at most half of it.
9. A fill is paid for by misses, so it fetches at most a fixed multiple of what the database has missed. It takes only free room.

| what | does to it |
| --- | --- |
| a restore | The versions jump, which replaces the whole `Resident`, and the shelf is part of that. A read that is under way still gives the version that it was asked for, and the cache refuses it as outdated |
| a large transaction | Its pages are forgotten one by one in memory and on the shelf, or else it jumps as a restore does |
| a fail-over | The new compute starts with nothing. The old one's shelf has only committed pages, and passes to a later stay only under the rule for memory: the same history, the same position, and the store's word still good |
| an erasure, a deletion or an eviction | The `Resident` is dropped, which closes the file, and the file system frees its blocks |
| a token | Nothing. Leaves first runs after the request is admitted, only for requests that may write, and its trials run on the scout's connection, which can't commit |
| a budget | Trials use the scout's budget. Fills are background reads, which a wake's reads pass on the page server, and a compute has about 32 MiB of them under way. The shelves shrink as others fill the disk, by the rule for tiers |
