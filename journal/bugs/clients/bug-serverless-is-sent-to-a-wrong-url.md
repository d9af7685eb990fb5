# The serverless client was sent to a wrong URL

An independent test of [the fix for its lost requests](bug-serverless-commits-half-after-a-network-error.md) found it. Behind some nginx set-ups, a
transaction's token went in clear to an address that the application never gave.

**Cause.** That fix guessed. It took `Connection: keep-alive` for proof that there was no proxy, let `Host` outrank `--public-url`, and assumed the
scheme and path of a proxy on loopback.

**Fix.** `--public-url` always wins. Without it, `Host` counts only as Node.js writes it, and with the gateway's own port.

**Cost.** Every proxy needs `--public-url` for the guard, even on loopback.

**Test.** `failed_requests::lost::a_client_that_forgets_its_baton_is_known_by_its_base_url`.
