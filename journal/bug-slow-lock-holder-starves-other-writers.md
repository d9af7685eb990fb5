# A write that waits for cold pages starves the other writers

Fixed for a lone `INSERT`, `UPDATE` or `DELETE`, and open for the rest. Found by the project's own fault run, with the whole cluster on one core.

**How it shows.** With far too little CPU, or a very slow link to the page server, one write keeps the lock for over a minute. The writers behind it get `SQLITE_BUSY` or `OVERLOADED`. Nothing is lost.

**Cause.** A write fetches its pages while it holds the lock, and nothing bounds their number or their time. [The starved run](starvation.md) has two rounds of changes that made those waits fewer and shorter.

**Fix.** Such a statement, outside a transaction, gives the lock up once its waits for pages have held up other writers for 5 s. It runs on to its end, which fetches its pages, and is rolled back. It then joins the line
and runs again. Its client sees only the second run.

**Cost.** It runs twice, and can get `SQLITE_BUSY` in the line.

**Still open.**

- Inside a transaction, earlier statements have answered, so running again could conflict. `BEGIN IMMEDIATE` and batches are promised that they never do. DDL and streams with temporary objects were left too, since they have state outside the pages.
- The second run keeps the lock, even if the cache has lost its pages. Giving way every time, or aborting the holder, would keep a large write from ever committing beside a busy writer.

**Tests.** The engine's `urgency::a_cold_write_lets_others_commit_and_then_takes_effect_once_as_if_it_came_after_them`, and the scene `long_waits::a_write_that_waits_for_many_cold_pages_lets_other_writers_commit`.
The scene `a_transaction_that_waits_for_many_cold_pages_lets_other_writers_commit` is expected to fail.
