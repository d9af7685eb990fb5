# A stream lives in its baton

**Problem.** HTTP gives no sign that a client has left. A server that keeps every stream must expire them, and the Rust
family of clients then sends its dead baton for ever. A server that keeps them for long can't let a database go idle.

**Options.**

- Return a null baton whenever the stream holds no state. That loses `last_insert_rowid()` between requests, and a stream with
  one PRAGMA or one stored text would have to be kept after all.
- Put the state in a signed baton, and keep only streams with a transaction or temporary objects. Chosen. It costs one HMAC
  each way, and nothing for `@libsql/client`, which closes its stream with each statement.

**What it gives up.** A repeated baton of a stream that isn't kept can't be detected. A cache of recently used batons would catch
most, but a client whose answer was lost holds exactly such a baton, and refusing it would bring back the client that fails
for ever. Outside a transaction a repeated baton can do nothing that a new stream couldn't.

**The cursor.** Its baton is the first line of the response, and the serverless clients send `BEGIN` through it. A baton that
described the stream before the batch would revive, after a fail-over, a stream whose transaction had been lost, and the rest
would commit statement by statement. Marking every cursor's baton as "perhaps in a transaction" is safe, but then each
idle Python client is aborted by the first suspend. So entries gather until the batch ends, and the baton is exact. A large
result leaves early only once the rest of its batch is queries. A cautious baton for the others was tried, and [told lies](../../bugs/transactions/bug-large-cursor-leaves-a-phantom-transaction.md).
