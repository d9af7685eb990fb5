# A drain never ended while kept streams were busy

Found by an independent test of the fixes to the log, links and drains.

**How it showed.** Sixteen clients with temporary tables, or with a transaction always open, kept a database on its drained compute. Its other clients waited 5 s again and again.

**Cause.** [The fix for long requests](bug-drain-fails-long-requests.md) brought it in. Its pause admitted every request of a kept stream, so the database was never idle.

**Fix.** After half a second of the pause, kept streams are discarded, as in a suspend.

**Cost.** If a long request then makes the pause fail, those streams were lost earlier than they had to be.

**Test.** The scene `orderly_stops::a_drain_ends_though_kept_streams_are_never_idle`.
