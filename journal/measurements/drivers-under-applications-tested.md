# The drivers under real applications, tested

Someone who hadn't changed the drivers ran them on a real cluster, with no faults. Each server had two worker processes, and got 100 requests from six clients. Each request wrote two rows, and every fifth then failed. The stored rows were compared with the answers.

| application | confirmed, of 80 | lost or half stored |
| --- | --- | --- |
| FastAPI: a connection for each request, one shared by threads, and `tidewell.aio` with `gather` | 80 each | 0 |
| FastAPI on SQLAlchemy's sessions, blocking with a savepoint, and under asyncio | 80 each | 0 |
| Django under gunicorn with `--preload`, threads, kept connections and `ATOMIC_REQUESTS` | 80 | 0 |
| Node.js: Knex with a hook and savepoints, Drizzle with `Promise.all`, `transaction()` with an unawaited task, and `retryTransaction` | 80 each | 0 |
| FastAPI: [a block inside an `async` dependency's](../bugs/clients/bug-python-refuses-a-block-inside-its-own.md) | 0, and 80 after the fix | 0 |
| FastAPI: [coroutines' blocks beside lone writes](../bugs/clients/bug-another-task-writes-in-a-python-block.md), on one connection | 46, and 11 after the fix | 22, and 0 after the fix |

The first four rows were run after those fixes. Reading found [a refusal in Django](../bugs/clients/bug-djangos-schema-editor-is-refused-with-keys-off.md) too.
33 statements and scripts were also tried on libSQL's embedded replica, to learn [which it writes locally](../bugs/open/bug-libsqls-replica-damages-its-own-file.md).

A pytest fixture that yields inside a block still refuses its test's inner block, and one that yields inside `transaction()` refuses its test's writes. Both worked on 0.4.0. Neither can be told from another request's generator, so the changelog gives the step.
