# A write that waits for cold pages starves the other writers

Open. Found by the project's own fault run, with the whole cluster on one core.

**How it shows.** With far too little CPU, or a very slow link to the page server, one write keeps the lock for over a minute. The writers behind it get `SQLITE_BUSY` or `OVERLOADED`. Nothing is lost.

**Cause.** A write fetches its pages while it holds the lock, and nothing bounds their number or their time.

**What was tried.** [The starved run](starvation.md) has two rounds of changes that made those waits fewer and shorter. They don't bound them.

Aborting a holder that has waited too long was considered and not tried. It would make a large migration of a cold database fail whenever any other client writes. A sound fix has to fetch the pages without the lock and then run the statement again.

**Test.** The scene `long_waits::a_write_that_waits_for_many_cold_pages_lets_other_writers_commit` is expected to fail.
