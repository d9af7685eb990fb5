# Knex's usual `afterCreate` hook hung, or was dropped

An independent tester found it. Every query timed out. Without a callback, a connection that was set to `query_only` deleted rows.

**Cause.** The dialect's connection had a method `run` with another meaning than that of `sqlite3`.

**Fix.** It has `run`, `get`, `all`, `exec` and `serialize` as that package does. A failure that no callback hears fails the next query.

**Test.** `clients/driver-js/knex.js`.
