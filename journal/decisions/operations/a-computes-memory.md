# One budget for a compute's memory

**Problem.** Only the page cache followed the machine. The other pools were constants that came to 12 GiB, beside a chart that asks for 4. [Unread answers showed it](../../bugs/quotas/bug-computes-pools-add-up-to-more-than-its-memory.md).

**Choice.** Each pool's default is a fixed share of `--memory-mb`, up to its old size. SQL has 3/8, the least with which one database of a 4 GiB compute still gets its 768 MiB, since a team takes only as much as it leaves free.
Databases that hold little draw on a reserve of 1/16 in place of an unbounded allowance. A team gets half of that.

One pool that all draw from would waste less. But pages can't be given back at once when a statement asks, and a wake can't be refused for what statements hold for a moment. It wasn't built. Raising the chart's request would have left other machines as they were.

**Cost.** A compute of 4 GiB keeps 8,192 databases awake by default, and not 50,000. The 64 KiB for each is an estimate: a tester saw 93 KiB with pages and connections, which have their own pools. A compute of under 4 GiB has a smaller cache, and gives a database under 768 MiB. Computes of 32 GiB or more keep every old default.

**What it leaves out.** A request's body is in memory before the compute can refuse it, so only the gateways bound those. An answer that has committed can't be refused either, so its encoding is counted after it is made.
