# Python's transaction is aborted behind HAProxy (open by default)

An independent test of [the fix for its lost `ROLLBACK`](bug-python-retry-joins-a-transaction-that-a-proxy-cut.md) found it. A transaction that pauses
for seconds is aborted when HAProxy closes its idle connection.

**Cause.** HAProxy changes no header by default, so its connection is taken for the client's own.

**Fix, in part.** `--public-url` turns that rule off, and so does `option forwardfor`. Such a proxy's purge [looks just like a cut](../../decisions/clients/twin-programs.md#pythons-lost-rollback-and-haproxy), so no rule that only listens keeps both programs right. The rule stays, since
this abort loses nothing, and the bug that it prevents commits half a transaction.

**A failed attempt.** The real client ran against a stand-in server, directly and through HAProxy 2.6. Its requests are the same bytes both ways.

- HAProxy ends an idle connection with a reset, but so does a cut that loses a request. Going by that, or by the port in `Host`, would bring the worse bug back.
- `Proxy-Connection` and `WWW-Authenticate: Negotiate` in an answer change nothing.
- An answer in HTTP/1.0 makes the two order their headers differently, but cursors then lose their chunks.
- `Connection: close` in an interim answer is obeyed by HAProxy, and skipped by the client. So the gateway sent one first, and watched a connection only from its
  second request. That cured this bug, but [hung Python behind nginx](../clients/bug-probe-hangs-python-behind-nginx.md) and
  [let half a transaction commit](../clients/bug-python-script-is-unwatched-on-a-new-connection.md), so it was undone.

**A second failed attempt.** A relay before a real gateway gave each address one answer in HTTP/1.0, judged it by the order of its next headers, and from then on marked a proxy's requests as forwarded.
The real client ran a transfer through it, three times for each cell. The probe knew HAProxy 2.6 every time.

| the transaction | without the probe | with it |
| --- | --- | --- |
| pauses for 25 s behind HAProxy | aborted | commits |
| loses a statement and its `ROLLBACK` as HAProxy restarts, and is tried again | commits once | **commits its debit twice** |
| the same through a TCP relay, from the address that HAProxy had used | commits once | **commits its debit twice** |

So any way of recognising the proxy trades this abort for half a transaction, and the probe was not put in.

**Test.** In `clients::failures::proxies`, `pythons_transaction_outlives_a_proxys_idle_connection` is expected to fail, and its twin with `--public-url`
passes.
