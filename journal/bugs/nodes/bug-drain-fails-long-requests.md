# A drain failed long requests

Found by an independent test of the operator's tools.

**How it showed.** A cursor that was read for 10 s ended halfway, and a pipeline's long query got `UNAVAILABLE` after its insert had committed.

**Cause.** A drain was a suspend, which stops the engine after 5 s. A request that has sent rows or committed a part can't be run again.

**Fix.** A drain has its own call, `HandOn`. The database serves on until the requests that were in progress have ended. It then holds new ones back, and closes only if that leaves it idle within 5 s. Otherwise it resumes, and the catalog asks again. Deletions and bad links still use the plain suspend.

**Cost.** A drain lasts as long as the longest request. A database whose requests always overlap and each take over 5 s stays until it is suspended by hand.

**Test.** The scene `orderly_stops::a_drain_waits_for_a_slow_cursor_and_serves_others_meanwhile`.

Only lengthening the 5 s would not have done: a closing database admits nothing, so every other client would wait for the long request, and fail after 20 s.
