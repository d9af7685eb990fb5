# Half transactions: refuse instead of guessing

**Problem.** [Some pairs of programs send the same bytes](twin-programs.md), and one of each pair is in a failed transaction. Earlier fixes tried to
serve both by timing: writes were refused for 5 s, a write waited 2 s for a `close`, and a take-over refused every new connection. A stream's state lay in
five places: `Standing`, the URL's mark with two clocks, notes behind the baton's session, the stream id's lowest bit, and a catalog key. Five ways to commit
half were listed as open. A sixth needed no fault: after a `queryTimeout`, `batch(..., "write")` committed alone, since the driver wraps it in a `BEGIN`.

**The rule.** The two mistakes aren't equal. A refusal is loud and curable, and half a commit is neither. So a client that may still be in a failed
transaction writes nothing outside a new one.

## The design

- `Dialect` is settled once, at a stream's first request, from the version, the headers and the request's form. The baton remembers it.
- `StreamState` is a standing and one flag, and only `step` changes it. The engine and the gateway both call that. It has no clock.
- The URL's mark is a function of the answer's baton, and counts only for a request that has no baton.
- `tests/streams.rs` in the Hrana crate searches every reachable state beside a program that keeps its own account. It checks the rule, that a
  `ROLLBACK` and a new transaction cure every state, and that nobody else is refused. The search covers `step`, not how SQL is sorted into verbs.

## Options

| question | option | outcome |
| --- | --- | --- |
| what clears an orphan's mark | any `BEGIN`, `COMMIT` or `ROLLBACK` | Misses the wrapped batch. It also misses Python's `turso-serverless`, which sends `BEGIN` before its next write and then commits the rest |
| | only `COMMIT` or `ROLLBACK` | Not built. The deprecated `transaction()` never repeats a lost `ROLLBACK`, so that connection's transactions would fail for good |
| | those, or the program's own `BEGIN` once it has succeeded | Chosen. A driver's `BEGIN` asks for no rows, and counts as a `SAVEPOINT`, which also begins only if nothing is open |
| what an orphan is told of autocommit | on, as before | Not built. `turso-serverless` sends `ROLLBACK` only inside a transaction, so it could never be cured |
| | off | Chosen. The usual `if (db.inTransaction) ROLLBACK` then cures it, and so does Python's `with` |
| statements behind `transactionAsync`'s `ROLLBACK` | close the stream, or wait 2 s for a `close` | Deleted. A tracer defeats the first, and a late `close` the second |
| | refuse until a `BEGIN` | Chosen |
| | the same after every `ROLLBACK` | Not built. Turso's conformance suite writes after a raw `ROLLBACK`, as any handler does |
| a gateway that knows no URL | refuse to start off loopback | Not built. It would stop clusters that have no such client, and a proxy on loopback would still slip by |
| | warn at the start, and refuse the `BEGIN` | Chosen. A transaction that ends in its own request still runs |
| a `--public-url` that the client can't reach | have the gateway fetch it | Not built. A gateway often can't reach its own public address, and that says nothing of the client |
| | always compare it with `Host` | Not built. nginx replaces `Host` by default, so sound set-ups would fail |
| | compare, unless `Host` is plainly a proxy's name for the gateways | Chosen. Once the client has been sent away no message can reach it, so the check comes at the `BEGIN`. A client that comes straight to the gateway just stays there |
| the baton | append a field to postcard | That is how the notes came to lie behind the session, with no length |
| | protobuf, for the baton and its session | Chosen. `prost` was linked already. Version 2 is converted when it is read |

## Wrong guesses

- That only the JavaScript driver mattered. The gateway knew its URL only for requests that looked like Node's `fetch`, so refusing the rest would have
  stopped Python's serverless driver on a plain `tidewell up`. What sets nginx apart is that it writes `Content-Length` before any of the client's headers.
  That test also works in hyper, which loses the case of names, so the connection no longer needs a flag. Chrome has nginx's order, and passes only by an `Origin` on loopback.
- That a `BEGIN` could clear the refusals when it arrives. The gateway answers for a failed request without seeing who wrote its `BEGIN`, so a wrapped batch
  during an outage would have cleared them.
- That the correct twin of a straggler is only a connection's very first transaction. The failure matrix showed the same after any network error,
  since the driver then starts a stream again.

## What a second look found

Node, Bun, Deno and `turso-serverless` were run straight, and through 17 set-ups of nginx, HAProxy, Traefik, Caddy and `http-proxy`, with and without `--public-url`.
Then eight kinds of program ran through a proxy that lost or cut one request in 18, under suspends and kills.

| find | cause | now |
| --- | --- | --- |
| `@tursodatabase/serverless` 1.1.3 committed half of 16 transactions in 45 s. The last release held it back | it sends no `get_autocommit`, so it was a plain client, and those had lost their mark | a plain client is marked where the last release marked it. To recognise it by its form would refuse the `BEGIN` of any hand-written client that starts with a cursor |
| with the right `--public-url`, a client was sent with its token to port 7070 of its own loopback | HAProxy with `set-header Host`, nginx with `proxy_set_header Accept-Encoding`, and `http-proxy` with `changeOrigin` all passed the test of order | `--public-url` wins unless `Connection` is the client's too. A proxy that keeps every header, `keep-alive` included, and rewrites only `Host`, still passes. Without `--public-url`, so does any that keeps the order |
| Deno's `BEGIN` was refused on a plain `tidewell up` | Deno writes `Content-Length` first | Deno may, by its `User-Agent`. To pass every order but nginx's let `http-proxy` by |
| the Python package committed only the first of two statements in one text | the driver drops the rest | it refuses the text |
| that package ended a transaction at a caught error of a query or of `RETURNING`, missed a failure among the rows, and handed out a cursor that could write after the end | it knew one wording of errors, and returned the driver's cursor | it reads the rows itself |

Where no mark can be given, version 1.1 was still let begin. It begins only in a lone `sequence` or a cursor with no conditions, so those are now refused there, if a header names a JavaScript runtime.
A hand-written `fetch` of that form is refused with it, and is told the option. To refuse the form from every sender would stop any program in any language that speaks the protocol through a proxy, so a runtime
with no such header stays open: its bytes are those of a client that keeps its baton. To mark every client instead would give all of them a `base_url`, which is promised to be null, and
would do nothing behind a proxy. Cloudflare Workers, the driver's likeliest other runtime, do name themselves, by `CF-Worker`. That header now counts too, though no real Worker was tried.

For a wrong `--public-url` behind a hidden `Host`, a gateway could count the clients that it sends away and never sees again. Behind a balancer another gateway may see
them all, so that would refuse sound set-ups, and it was not built.

## What it costs

Two correct programs get errors on lone writes until their next transaction: one whose `ROLLBACK` was lost, and one that began its stream with the
deprecated `transaction()` and rolled back. The second needs no fault. Three tests promised them writes, against the rule, and were changed:

| test | now |
| --- | --- |
| `serverless_writes_on_after_rolling_back_its_connections_first_transaction` | expects the refusal, its advice, and the cure |
| the failure matrix's `goes_on` | lets the deprecated `transaction()` begin and roll back a transaction after one of those two refusals, and after no other |
| `failed_requests::orphans` and `stragglers` | tested the timing rules. `failed_requests::serverless` replaces them |

The clients' own suites give the same counts as before, which [the manual](../../../docs/clients.md#the-clients-own-test-suites) lists. The Rust suite was built
without TLS, in a workspace of its own.

## What no server can see

The deprecated `transaction()` on a stream that has done other work, Python's first write without `BEGIN`, and Python's lost `ROLLBACK`. The packages in
`clients/tidewell-js` and `clients/tidewell-py` give each transaction its own stream, always send `BEGIN`, and send nothing once a statement has gone unanswered.

Django's `atomic()` is a fourth, and is its backend's doing: over HTTP, a block that wrote, read and raised left its row, and over a WebSocket it left none.

A wrong `--public-url` behind a proxy that hides `Host` still shows only as a network error. No write can commit alone there.
