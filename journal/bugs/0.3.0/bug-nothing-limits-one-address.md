# Nothing limits one address's rate of requests

The manual had it first, and advised a proxy.

**How it shows.** A client with no token sends 5,000 guesses in under a second, and each is checked and answered at once.

**Cause.** Every limit was a team's, and such a request has no team.

**Fix.** A gateway counts each address's requests whose token is missing or has no valid signature. Past 100 a second, after a burst of 1,000, each waits a second and gets 429. So a connection carries one a second, and strangers' connections are the first to be cut.

Behind a proxy all clients share an address, which rules out the usual designs:

- Refusing before the token is checked would let a stranger shut every tenant out. So each token is still checked.
- A request that waits holds one of the proxy's pooled connections, which may count in a team's share. So an address that has lately shown a valid token gets its 429 at once.
- `X-Forwarded-For` is the client's own word, unless an operator says which proxies to trust.

A request that is refused with 429 normally ends its baton's transaction. A stranger's must not, so this refusal is marked as standing for a 401.

**Cost.** One lookup for each connection. During a flood through a proxy, other clients' mistyped tokens get 429, with a message that names the token. A flood through a proxy that ignores 429 is slowed only by a limit at the proxy.

**Tests.** The scene `strangers::a_flood_from_one_address_is_told_to_slow_down`, and the gateway's `a_flood_slows_its_own_address_and_holds_no_connection_of_a_proxys` and `a_stranger_gains_no_say_over_a_stream_by_flooding`.
