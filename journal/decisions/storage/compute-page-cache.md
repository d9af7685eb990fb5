# The compute's page cache: one image for each page, in a map for each database

**Problem.** Snapshots at many positions read through one bounded cache, commits are visible before they are durable, and the
cache should still be warm after a suspend. An uncommitted page must never outlive its term, and `evict` must leave nothing.

**Options**, weighed and not measured.

- One library cache, keyed by database, page and the position of the page's last change. Finding that position needs a map of
  every page written since the wake, which has no bound. Each commit leaves a dead version behind to age out. And evicting
  one database means a scan of the whole cache, which a benchmark does 30,000 times.
- A map for each database with only the newest committed image, a short list of recent changes above it, and one clock across
  databases. Chosen. A commit replaces its pages in place, a read takes no global lock, and evict drops one map.

**Why it is safe across a suspend.** Changes enter the map only once committed, so the map is always the database at one
committed position. A wake keeps it if and only if it starts at that same position. No term or owner needs comparing.

**Old snapshots.** They hold back at most 8 MiB of changes. Beyond that they read replaced pages from the page server, so
an idle reader can't make a busy writer's memory grow.

**Where to read.** Asking for a page at the newest position would make each fault wait until the page server had applied the
last commit. A table of 256 positions for each database, indexed by page number, gives a position that is late enough and usually
far older. A seeded test plays random commits, snapshots, sweeps and late fetches against a full copy of every state.

**What we got wrong.** A fetch told the page server that it could answer from anywhere up to the snapshot's position, which may be
uncommitted. After a take-over that position holds the successor's commit, so a fenced primary could cache the successor's page, and
an earlier read that was already confirmed could return it. A review found it, not the test above, which has only one history. The
range now ends at the commit point (68d5cda).
