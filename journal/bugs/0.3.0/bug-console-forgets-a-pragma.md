# The console forgot a PRAGMA

An independent tester found it. The editor took `foreign_keys = OFF` or `query_only = ON`, and its next run deleted rows.

**Cause.** Each run had a stream of its own. It was closed by a second request, so the engine didn't see that the setting would end.

**Fix.** From its first PRAGMA on, the editor keeps its stream. It still rolls back an open transaction. If the stream is lost, the next run is refused, and says so.

**Cost.** None.

**Test.** `console-rows.js`, in the cluster's tests.
