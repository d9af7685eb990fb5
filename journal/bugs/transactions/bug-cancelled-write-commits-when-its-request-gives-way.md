# A cancelled write could still commit

Found by an independent test of the fix that lets a cold request give way. An operator's cancel gave 204, and the write was stored and answered as a success, in two ways.

**Causes.** A request that gave way later was run again from its start, cancelled statement and all. That came in with the fix. Older, a write of few steps that was cancelled while it waited for pages
went on to commit, since only SQLite's progress handler and the wait for the lock looked for a cancel.

**Fix.** A request that has met a cancel no longer gives way. Each fetch of a page, and the commit, look for one first.

**Cost.** The rest of such a request keeps the lock while it waits for pages.

**Test.** The engine's `giving_way::a_write_that_is_cancelled_while_it_waits_for_pages_never_commits`.
