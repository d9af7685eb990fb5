# A write that waits for cold pages starves the other writers

Fixed for work of which the client has been told nothing, and open for the rest. Found by the project's own fault run, with the whole cluster on one core.

**How it shows.** With far too little CPU, or a very slow link to the page server, one write keeps the lock for over a minute. The writers behind it get `SQLITE_BUSY` or `OVERLOADED`. Nothing is lost.

**Cause.** A write fetches its pages while it holds the lock, and nothing bounds their number or their time. [The starved run](starvation.md) has two rounds of changes that made those waits fewer and shorter.

**Fix.** The holder gives the lock up once its waits for pages have held up other writers for 5 s. It runs on, which fetches its pages, and at its commit it is rolled back. It then joins the line
and runs again. Its client sees only the second run. At first only a lone `INSERT`, `UPDATE` or `DELETE` did so. Now a whole request does too, so batches, scripts and DDL are covered, if it arrived
with no transaction or temporary object, and has neither committed nor sent rows. A lone write does so in any case, since a failed commit undoes its changes to temporary tables too.

**Cost.** It runs twice, counts twice in the statistics of statements, and can get `SQLITE_BUSY` in the line.

**Still open.**

- A transaction that an earlier request began. No fix can keep the promises: its client may have acted on what it was told, and `BEGIN IMMEDIATE` never conflicts. Another writer that commits meanwhile can change
  one of those answers, and the transaction must then fail. So either the others wait or it may be aborted. `BEGIN CONCURRENT` is the way to choose the second.
- A request that has committed, or has temporary objects, can't be undone as a whole. Only its lone writes give way. Letting it run again all the same was tried: the other writer got by, but the first
  `INSERT` was committed twice, and the stream with a temporary table got `STREAM_EXPIRED`. Going back only to the start of the transaction, in each form of request, was not built.
- The second run keeps the lock, even if the cache has lost its pages. Giving way every time was tried: with a cache that keeps nothing, the write had not ended after seven minutes.
  Aborting the holder would likewise keep a large write from ever committing beside a busy writer.

**Tests.** The engine's `giving_way::*`, and the scenes `long_waits::a_write_that_waits_for_many_cold_pages_lets_other_writers_commit` and `a_transaction_that_waits_for_many_cold_pages_lets_other_writers_commit`.
The scene `a_transaction_of_several_requests_that_waits_for_many_cold_pages_lets_other_writers_commit` is expected to fail. So are the engine's `a_cold_transaction_lets_others_commit_though_its_request_has_committed`,
`…_though_its_stream_has_temporary_objects` and `a_write_of_more_than_the_cache_holds_lets_others_commit`.
