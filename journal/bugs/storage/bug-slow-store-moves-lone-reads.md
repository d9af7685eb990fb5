# On a slow store, wakes left sound page servers

An independent test of the latest fixes found it. It came in with [the fix for a lone late read](bug-lone-late-read-stays-on-its-page-server.md).

**It showed** when the store took 0.9 to 1 s a request for every page server, while awake databases read cached pages. 3 or 4 of 8 wakes moved, and took 2.6 to 3.5 s instead of 1.9.
Nothing was lost.

**Cause.** `lateness.rs` took another server's answer from its cache as proof that the store was quick. The older rule, for two databases that are late together, did the same.

**Fix.** The compute first asks another page server to time one request to the store. A read leaves only once it has waited longer than two such requests take. Two late databases still need no witness if the other servers'
answers have lately taken about 300 ms or more. Comparing only with slow answers would have left a read on a bad server whenever the others had given none.

**Cost.** Such a move begins one request to the store later, and up to 100 ms more. None is made on a store that takes over 5 s a request.

**Tests.** The scene `detours::no_wake_leaves_its_page_server_on_a_slow_store_while_others_answer_from_their_caches`, in which 3 wakes moved without the fix, and
`beside_quick_answers_a_read_is_late_only_by_a_witness_that_was_asked_while_it_waited`. On real processes, none of the 8 wakes moves now.
