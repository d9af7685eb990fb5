# A probe hung Python behind nginx

An independent test of [an attempt to tell HAProxy from the client](../open/bug-python-transaction-is-aborted-behind-haproxy.md) found it. Behind an nginx that keeps its
upstream connections and sets a header of its own, each request of Python `libsql` hung until nginx's time-out.

**Cause.** Such a request looked like the client's own, so it got an unasked `100 Continue`. nginx took that for the final answer.

**Fix.** The probe is gone. Narrowing it to lower-case headers would have left [its other bug](bug-python-script-is-unwatched-on-a-new-connection.md).

**Cost.** The HAProxy bug is open again. That nginx also passes for the client, so it too needs `--public-url` or `X-Forwarded-For`.

**Test.** `failed_requests::lost::no_interim_answer_is_sent_unasked`.
