# Cancelled requests made a browser's write run twice

An independent tester found it, before any release had it. A page in Chromium sent an `INSERT`. Its gateway was paused for 0.7 s, while the page began 40 other requests and cancelled them. In five tries of five, the row was stored twice and `fetch` succeeded. With ten cancelled requests it was stored once.

**Cause.** By default, `h2` ends a connection on which over 20 streams are reset before they are accepted. That drops the answers of all its other requests. Chromium sends a request again, even a `POST`, if a connection that it has used before closes with no answer.

**Fix.** The limit is 256, which is as many requests as a connection may have at once. Chromium then stored each of the five rows once.

**What is left.** A page that cancels more than that within one stall [still loses its connection](../open/bug-many-cancelled-requests-end-a-connection.md).

**Test.** `gateway::http2::requests_that_are_cancelled_while_the_gateway_stalls_end_no_other`.
