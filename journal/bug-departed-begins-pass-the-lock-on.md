# Departed `BEGIN`s pass the lock from one to the next behind HAProxy (open)

An independent tester found it. With HAProxy's defaults and a steady arrival of transactions that time out after 2 s, none of 314 committed. [The earlier fix](bug-timed-out-writes-keep-the-lock-behind-haproxy.md) helps only a single client.

**Cause.** By reading: a hang-up shows only a few probes later, and the head of the line is always the client that has just left.

No fix has been tried. A granted `BEGIN` could be probed a few more times.

**Test.** None in CI, which has no HAProxy.
