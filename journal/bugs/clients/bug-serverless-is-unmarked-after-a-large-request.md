# The serverless client got no mark after a large request

An independent test of the real clients found it. With no proxy, half a transfer committed after a time-out, if the process had earlier sent over 64 KiB.

**Cause.** [The mark](bug-serverless-commits-half-after-a-network-error.md) depends on the case of the `host` header. Any unusual request hands its connection to
hyper for good, which loses that case.

**Fix.** The connection remembers how its first request was written.

**Cost.** None.

**Test.** `failed_requests::lost::a_large_request_gets_a_base_url_just_as_a_small_one_would`.
