# Over 256 cancelled requests end a connection of HTTP/2 (open)

An independent tester found it. It is what is left of [a browser's write that ran twice](../clients/bug-cancelled-requests-double-a-browsers-write.md).

**Cause.** `h2` reads all that has arrived before it hands over a request, and keeps the head of each that was cancelled. So it needs a limit, past which it ends the connection. Chromium then sends the unanswered requests again, as was seen under the smaller limit.

**Left untried.** Giving `h2` only a few frames at a time, and accepting their requests in between.

**Test.** `known-issues/many_cancelled_requests_end_a_connection.py` is expected to fail.
