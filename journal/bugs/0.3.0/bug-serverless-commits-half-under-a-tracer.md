# The serverless client committed half under a tracer

An independent test of [the fix for a late `close`](bug-serverless-commits-half-when-its-close-is-late.md) found it, and that fix had caused it. With no fault, one task of a `Promise.all` fails, and another's write commits alone.
Each of these did so 20 times of 20, and never before that fix:

- `transactionAsync`, with the transaction's methods wrapped in an `async` function;
- the same with the client lowered to ES2016, and a polyfill for `Promise`;
- the deprecated `transaction()`, followed at once by `close()`. That use was already [unsafe](../clients/bug-serverless-commits-what-is-queued-behind-its-rollback.md) without the `close()`.

**Cause.** The `ROLLBACK`'s answer has no baton, so the client sends no `close`, and only its forgetting its URL stops what is queued. That comes one microtask before the straggler leaves, and one more `await` reverses the order.
The straggler is then the same request as the next write of a correct connection whose first transaction was rolled back.

**Three answers to that `ROLLBACK`,** of which the first two have run on the real client:

| answer | what goes wrong |
| --- | --- |
| a baton, and the next write waits 2 s for the `close` | any program commits half if a gateway behind its balancer pauses or dies just then. A correct connection waits, and with a short time-out is refused for up to a minute |
| no baton | the programs above commit half whenever a task fails |
| either, and the next write is refused | the correct connection can't write outside a transaction |

The second stayed for a time. The first broke the client as published, in the set-up that the manual recommends, under an ordinary fault.

**Fix.** [The rule against half transactions](../../decisions/clients/half-transactions.md) chose the third.

**Cost.** [That connection's writes are refused](../open/bug-serverless-cannot-write-after-its-first-rollback.md) until its next `BEGIN`.

**Test.** `clients::failures::habits::serverless_commits_no_task_of_a_failed_transaction_under_a_tracer`.
