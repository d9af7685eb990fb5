# On a slow store, lone wakes leave sound page servers (open)

An independent test of the latest fixes found it. It came in with [the fix for a lone late read](bug-lone-late-read-stays-on-its-page-server.md).

**How it shows.** The store takes 0.9 to 1 s a request for every page server, while awake databases read cached pages. In two runs, 3 and 4 of 8 wakes moved, and took 2.6 to 2.8 s instead of 1.9.
Nothing is lost. At 50 to 300 ms nothing moves.

**Cause.** `lateness.rs` takes another server's answer from its cache as proof that the store is quick.

**Not fixed.** No fix was tried. A lone read could be compared only with answers that needed the store, but it would then stay on a slow server whenever the others have given none.

**Test.** `known-issues/slow_store_moves_lone_reads.py`, which is expected to fail.
