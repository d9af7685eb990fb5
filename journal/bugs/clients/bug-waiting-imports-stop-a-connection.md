# Waiting imports stopped a connection of HTTP/2 for 20 s

An independent tester found it, before any release had it. Of 14 imports of 5 MB at once on one connection, six got 429, and the rest took 20 s. A `SELECT 1` beside them took 19 s. Over HTTP/1.1 all 14 succeeded in about a second.

**Cause.** A team has eight turns, and an import that waits for one reads nothing. Two of those filled the connection's window of 512 KiB. Then no body could arrive for the imports that had the turns, until the waiting ones were refused.

**Fix.** A connection's window has room for the windows of all its requests. Each request counts as a connection, so the most that one place can hold is still 256 KiB. The budget of `h2` for tiny frames is set to what it was, since it would otherwise grow with that window. The 14 imports then took 0.7 s, and the `SELECT` 3 ms.

**Test.** `gateway::http2::imports_that_wait_for_a_turn_hold_up_none_that_has_one`.
