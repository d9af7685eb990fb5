# A write that waits for cold pages starves the other writers

Fixed for work of which the client has been told nothing, and open for the rest. Found by the project's own fault run, with the whole cluster on one core.

**How it shows.** With far too little CPU, or a very slow link to the page server, one write keeps the lock for over a minute. The writers behind it get `SQLITE_BUSY` or `OVERLOADED`. Nothing is lost.

**Cause.** A write fetches its pages while it holds the lock, and nothing bounds their number or their time. [The starved run](../../decisions/commits/starvation.md) has two rounds of changes that made those waits fewer and shorter.

**Fix.** The holder gives the lock up once its waits for pages have held up other writers for 5 s. It runs on, which fetches its pages, and at its commit it is rolled back. It then joins the line
and runs again. Its client sees only the second run. At first only a lone `INSERT`, `UPDATE` or `DELETE` did so. Now a whole request does too, so batches, scripts and DDL are covered, if it arrived
with no transaction or temporary object, and has neither committed nor sent rows. A lone write does so in any case, since a failed commit undoes its changes to temporary tables too.

**A request that has committed, or has temporary objects,** can't be undone as a whole. Running it again all the same was tried: the first `INSERT` was committed twice, and the stream with a temporary table got `STREAM_EXPIRED`.
Such a request now notes its place and its stream's state at the start of each transaction. To run again it rolls back on the same connection, drops its results from that place on, and carries on from there, even in the middle of an earlier batch or script.

**A write of more than the cache holds** met the same misses in its second run. Giving way every time was tried: with a cache that keeps nothing, the write had not ended after seven minutes.
A run that has given way now copies each page that it reads to a temporary file, and the next run looks there on a miss. It may give way twice, since the first run keeps nothing from before it gave way.

A kept page must never stand for a newer one. A keeper registers under the write lock, so every later commit of the engine's finds it, and reports its pages, base and position.
A page is used only if those reports form an unbroken chain up to the reader's snapshot, and none names the page. A restore, or a commit whose outcome wasn't heard, breaks the chain, and the page is then fetched.

**Cost.** It runs up to three times, counts as often in the statistics of statements, and can get `SQLITE_BUSY` in the line. Its pages take up to 4 GiB of its database's temporary space until it ends. Each commit takes one more uncontended lock.

**Still open.**

- A transaction that an earlier request began. No fix can keep the promises: its client may have acted on what it was told, and `BEGIN IMMEDIATE` never conflicts. Another writer that commits meanwhile can change
  one of those answers, and the transaction must then fail. So either the others wait or it may be aborted. `BEGIN CONCURRENT` is the way to choose the second.
- The last run keeps the lock while it fetches pages that no earlier run read: those chosen by `random()` or by rows that others keep changing, and those past 4 GiB. If each commit of another's changes which pages it needs,
  then some run must exclude the others while it fetches, or it never commits.
- A local copy's push on a stream that has temporary objects keeps its lock. No client sends one.

**Tests.** The engine's `giving_way::*`, and the scenes `long_waits::a_write_that_waits_for_many_cold_pages_lets_other_writers_commit` and `a_transaction_that_waits_for_many_cold_pages_lets_other_writers_commit`.
The scene `a_transaction_of_several_requests_that_waits_for_many_cold_pages_lets_other_writers_commit` is expected to fail.
