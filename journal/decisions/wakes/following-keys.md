# Following keys ahead

## The problem

A new user's first page on a cold database of 8 GiB waited for the store once or twice in each of about six statements. The warm-up holds the small trees, and nothing can hold the large ones.
Yet few of those statements depend on each other. [The manual](../../../docs/following-keys.md) says what was built.

## The roofline

These are the waits for the store alone, drawn at random: 50 to 300 ms, 1% errors and two copies of each request. The head and the warm-up count as the slowest of eight unhedged requests of 4 MiB.

| after the head and the warm-up | as in | p50 / p99 ms |
| --- | --- | --- |
| nothing | a returning user | 321 / 517 |
| a round of 20 requests | a client that knew every page | 578 / 787 |
| two of 20 | an import of 1 GiB: a list's rows, and then their children's | 837 / 1,039 |
| one request, then three rounds of 20 | the tracker at 8 GiB, if each query leaves when the one that it depends on has ended | 1,230 / 1,462 |
| two single requests and four rounds of 20 | the same, as it is sent | 1,628 / 1,917 |

A round of 20 takes twice as long as one request, since it waits for the slowest. So knowing the dependencies is not enough for a median of 1,200 ms. Two more things were needed:

- **Each key goes on by itself.** An `IN` list becomes one guess for each key, so a chain waits for the slowest of 20 sums, and not for the sum of the slowest.
- **A key leaves before its row is whole.** SQLite reads a column from an index if the index has it, so on the scout's made-up pages a row shows its rowid and its indexed columns a round early.
  An inner join drops such a row, so a guess makes it an outer join where that opens the same trees in the same order.

## The designs

Each figure is one run of `tidewell-load sessions --days 2 --scan-share 0`, with the optimized test build, on 32 cores at a load average of 35 to 230. A p99 is the slowest session, and medians within 200 ms of each other say little.
Only `tracker` and `market` were used for tuning. At 8 GiB there were 24 sessions a case, at half a session a second for each page server.

| 8 GiB, p50 / p99 ms | after an import | a new user | its later pages | its requests, MB |
| --- | --- | --- | --- | --- |
| before | 2,094 / 2,746 | 1,712 / 2,122 | 539 / 2,241 | 353, 289 |
| the new code, switched off | 2,146 / 3,109 | 1,723 / 2,310 | 572 / 2,742 | 348, 286 |
| learned rules, from guesses that have all their pages | 2,047 / 2,288 | 1,293 / 1,601 | 268 / 1,189 | 418, 317 |
| from parts of rows too, with foreign keys to children's indexes | 1,477 / 1,978 | 1,095 / 1,492 | 266 / 1,107 | 399, 313 |
| the same, to two rows of each child | 1,431 / 1,700 | 1,282 / 2,016 | 387 / 1,143 | 482, 345 |
| **the same, once for each query, beside the disk tier** | 1,303 / 1,564 | 1,027 / 1,469 | 232 / 1,210 | 412, 319 |

The last three rows should be alike for a new user. We didn't find out why one was worse.

At 1 GiB a new user's trees fit in the warm-up, and nothing changes: 598 / 827 became 602 / 833. An import has no playbook, and its warm-up goes by the trees' sizes. These had 48 sessions, at one a second for each page server.

| 1 GiB, after an import | p50 / p99 ms | requests, MB |
| --- | --- | --- |
| nothing | 870 / 1,382 | 218, 237 |
| one step along foreign keys, to parents' rows and children's indexes | 869 / 1,430 | 236, 242 |
| **one step, to two rows of each child** | 724 / 970 | 266, 273 |
| two steps | 962 / 1,620 | 335, 317 |

The switches for these are in the commit "Try following foreign keys where nothing has been learned". Foreign keys lead to many tables that the page doesn't read, and take an import's session at 8 GiB from 296 to 399 MB.
So a playbook remembers the queries that it has met, and each is followed so only once.

| also considered | verdict |
| --- | --- |
| A warm-up of 384 MiB after an import | 823 / 1,372 against 805 / 1,182, with `accounts` too. It fetched no more bytes, so something else limits it. Not kept |
| Sharing a playbook among a team's databases of one schema, as connections are | It would help a tenant's first wake, but mostly the benchmark, whose imports are copies of each other. Not built |
| Guessing a child's rowid in proportion to its parent's | It would save a round, but it is exact only in generated data. Not built |
| Storing constants such as `'open'` | Nothing tells them from a user's name or search, and a playbook outlives deleted rows and goes with copies. They are stored as blanks |

## Applications that were kept aside

| first page, p50 / p99 ms | import, before | after | a new user, before | after |
| --- | --- | --- | --- | --- |
| `accounts`, 8 GiB | 2,080 / 2,591 | 1,442 / 1,673 | 2,029 / 2,374 | 1,140 / 1,454 |
| `helpdesk`, 8 GiB | 2,011 / 2,189 | 1,487 / 1,738 | 1,598 / 1,970 | 1,026 / 1,273 |
| both, on the S3-like store | 800 / 930 | 581 / 822 | 740 / 931 | 552 / 687 |
| `accounts`, 1 GiB | 1,489 / 1,754 | 1,002 / 1,295 | 685 / 827 | 535 / 643 |
| `helpdesk`, 1 GiB | 597 / 666 | 638 / 813 | 565 / 647 | 574 / 795 |
| `forum`, 1 GiB | 593 / 673 | 622 / 711 | 551 / 618 | 608 / 791 |
| the real better-auth, 1 GB, against 3674eee | 1,071 / 1,412 | 1,093 / 1,375 | 427 / 572 | 383 / 499 |

Each application had 10 sessions a case, and better-auth 16. The later builds also had the disk tier, and a machine about twice as busy. At 8 GiB a new user's session went from 208 requests and 215 MB to 327 and 261.

**A p99 of one second after an import is missed** where keys are random. Two rounds of 20 already take 1,039 ms, and a page whose reads are one chain has nothing to overlap. We didn't trace better-auth's import to see whether that is its cause.

A storm of single rows is as it was, since such a wake runs no guess: 8.89 requests and 1.97 MB a wake, against 8.96 and 1.99 with the code switched off. In three pairs of runs a compute took 2.7 to 3.8 ms a wake, against 2.8 to 3.5.
A warm statement reads one counter, and one flag for each page.

## Wrong guesses

- **That the earliest source of a key is all that matters.** Every page begins by finding its user, so in an application of many pages no rule from the user's id comes true often enough. A key is now also put down to the last query that sought it.
- **That guesses were few and small.** Each copied its arguments, and a wake that is no session never runs them, so a client could have left 16 MB waiting in each database. Both their size and their number are now bounded.

## Two faults beside it

**A scan after `SELECT 1`** took 8.3 s, where it took 1.1 s as the first statement. Read-ahead keeps only 2 MiB of leaves ahead, and relied on each interior page to bring its group to the page server.
The hot set answered for those pages, so each group was a round. The same would follow from any cache. A scan now asks for one leaf of each parent that has come, and takes 1.7 s against 1.3.

**Pages through one connection** took a median of 3.3 s at ten a second, since each of a page's five look-ups held up everyone's. The wake's first visitor now teaches the chain, and the four later look-ups of each page are fetched
while others have the connection. The median is 0.4 s. A page's first look-up still waits in turn, since the server can't see what the client has queued.
