# The benchmarks of idle databases sometimes measured residents

Fixed in the benchmarks. Found by tracing better-auth's first page.

**How it showed.** On a store with a fixed latency of 200 ms, an idle new user's first page took 101 ms. The page server was fetching 29 MB a database meanwhile, in five requests each.

**Cause.** An aged eviction forgets a database's wakes in memory, and a page server saves those counts up to a second later. The benchmark restarted it sooner. It came back with the old counts, and copied the databases as residents while the benchmark waited for it to settle.
`tidewell-load` had the same race. It reads the share on disk straight after the restart, which is too early to show the copies.

**Fix.** Both wait 2.5 s before the restart, and better-auth's benchmark prints the share on disk too. The same page then took 1,162 ms.
The server is as it was: a count that is a second old costs only room on its disk.

**Test.** None but the benchmarks' own figures, whose share on disk must be at most 7%.
