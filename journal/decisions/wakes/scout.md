# The scout and read-ahead

**Problem.** SQLite asks for one page at a time. On a cold database each is a trip to the store, though most of a request's
pages don't depend on each other.

**Design.** The scout runs the rest of the request again and is handed made-up pages where it misses.

- It is a second `Storage`, with a connection of its own, and not a mode of the real file. So no code path leads from a made-up
  page to a real cache or a commit.
- One made-up leaf isn't enough. On a cold table the miss is usually an interior page over thousands of rowids, and SQLite stops
  with "corrupt" when an index points to a row that isn't there. So a miss gets a whole made-up subtree, whose pages are numbered
  past the end of the file and built on demand. That also covers sparse 64-bit rowids.
- It runs beside the real statement, and only once a fault has lasted 2 ms. A page server's hit comes back sooner than a scout
  could open its connection.

**Numbers.** Trips in series, on a simulated clock, with only page 1 and the roots cached and no layout in tree order
(`cargo test -p tidewell-engine cold -- --show-output`). Read-ahead is on in both columns.

| request | alone | with the scout | pages fetched, either way |
| --- | --- | --- | --- |
| a row by rowid | 2 | 2 | 2 |
| 20 rows through an index | 25 | 4 | 43 |
| the same with sparse rowids | 25 | 4 | 34 |
| six rows by `IN` | 9 | 2 | 9 |
| five statements that read, update, insert and delete | 20 | 5 | 20 |

The sparse case first took 5. I had let rowids run a million past a tree's last key, which is nothing when they are 10^14
apart. They now run to twice that key.

**Read-ahead** follows an interior page's children, not page numbers, since a table that grew beside its indexes is scattered through
the file.

| scan | pages | trips |
| --- | --- | --- |
| a whole table, forwards or backwards | 8,355 | 49 |
| 1,000 rows | 367 | 6 |
| an 8 MB blob | 1,955 | 9 |

The short scan needs about 85 pages, so it fetches four times too many. That is the price of a window that grows by eight pages
a step.

**A window that ended with its parent.** A `WITHOUT ROWID` table has about 13 children to a page, so a scan stalled every 13 groups, and ran at 13 MB/s.
A scan now has a cursor for each level, which crosses from one interior page to the next. That table scans at 70 MB/s, and a rowid table went from 96 to 131, though the later runs had a quieter machine.
In the simulation above a whole table takes 26 trips, not 49, and 1,000 rows fetch 308 pages.

**What failed.** Fetching the eight pages after the first of an overflow chain should have saved a long row a trip or two. One row in a hundred then took two more rounds instead:
a page of some index lay among the eight, and the call waited for the directory and for that page's group. The p99 for wide rows went from 500 to 690 ms, and it was taken out (ad8e7ef).

## Writers in line

500 random updates a second on a cold 5 GB database piled up until requests were refused. A writer's faults began only once it held the write lock, so the database committed about once for each trip to the store,
and its 2,800 groups took six minutes to arrive. Now a lock holder that is stuck on the store wakes the writers behind it, and up to 256 of them scout while they wait. At first it was 32, which fetch only 180 groups a second. A warm database never has a stuck holder, so it runs no scouts.

## Writes of many rows, and overflow

A fault run found a `DELETE` of 115 cold rows that held the write lock for 45 s. The scout had only ever been tried on writes of one row, and it stopped at a statement's first made-up page of nearly any kind:

| it met | SQLite said | now |
| --- | --- | --- |
| an overflow page of zeros | the chain is too short | the page leads to another made-up one |
| a made-up index leaf, without the entry to delete | the index is corrupt | the scout's connection steps with `writable_schema`, under which SQLite goes on. It first prepares each statement without |
| an empty row, in an `UPDATE` | `NOT NULL` failed | the scout runs `UPDATE OR IGNORE` |
| a subtree, where a balance wanted a sibling leaf | the tree is corrupt | a leaf's neighbour is made up as a leaf |

Its 10 ms for a statement also grows with the wait, since each pass starts from the beginning. It doesn't give up while it still finds pages, but rests three quarters of the time.

That was not enough for a long statement. Deleting 16,000 rows with scattered overflow still took 57 s, as long as reading them did. It needs only 480 buckets from the store, but 56,000 pages from the page server,
and a replay can't stay ahead for that long. So read-ahead now takes the chains from the cells of the leaves that it has fetched, and follows them side by side.
It begins after four jumps, and asks for at most four times the overflow pages that the statement reads. Chains that lie in order are still left to the cheaper read-ahead by number.

On a cold database of 1.2 GB, on 12 cores of a busy machine. The first two are medians of three, and the last is one run:

| statement | before | after |
| --- | --- | --- |
| delete 80 rows of 14 KB, found through an index | 11.6 s | 0.8 s |
| delete about 80 small rows with two indexes | 17.9 s | 1.2 s |
| delete all 16,000 rows of 14 KB | 65.5 s | 6.6 s |

The scout's work on [joins](joins.md) has its own entry. Read-ahead by number was later deleted: see [what each predictor gains](predictors.md).
