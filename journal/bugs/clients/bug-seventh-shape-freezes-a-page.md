# A seventh shape froze a page for 20 s

An independent tester found it. Over TLS too, a shape or a write waited for another shape's poll to end.

**Cause.** A gateway offered only HTTP/1.1, for which a browser has six connections.

**Fix.** It offers [HTTP/2](../../decisions/clients/http2.md).

**Test.** `gateway::http2`.
