# A busy database's writers starve when the cluster has far too little CPU

Open. Found by the project's own fault run, with the whole cluster on one core.

**How it shows.** One database's writers wait or are refused for over a minute. Nothing is lost.

**Cause.** That core commits 40 to 70 transactions a second, of 400 requests that are offered, so most must be refused whatever is done. What can be mended is one database getting no turn at all, behind a lock holder that waits for pages.

**Attempts.** [Two rounds of changes](starvation.md) made the three known seeds pass. Since then, most holders [give the lock up](bug-slow-lock-holder-starves-other-writers.md) after 5 s. A transaction of several requests can't, and the time of its fetches grows with the shortage.
The starved run hasn't been repeated since.

**Test.** CI has none: it takes ten minutes on a core of its own.
