# A transaction ends at any sign of a lost request

**Problem.** Python's `libsql`, in a plain `with db:` retry loop, committed debit, debit, credit when a gateway restarted. The
credit failed to connect, and so did the `ROLLBACK`. The client kept its baton and its belief that a transaction was open, so the
next try sent no `BEGIN` and joined the first. The compute saw a flawless sequence of batons. Our wrong guess had been that a
gateway holds no state, so that its death can't matter to a transaction. It holds the requests that are lost with it.

## Options

| option | outcome |
| --- | --- |
| Abort when the connection of a gateway that carried the transaction closes | Chosen. It ends the fault above, and frees the write lock in at most 250 ms instead of 10 s. It doesn't see a gateway that is paused, cut off, or still draining after SIGTERM |
| When a request comes through another gateway, ask the earlier ones whether they serve | Chosen for those three. A transaction on one gateway pays nothing |
| Pin a transaction to its first gateway | Not built. A baton must work on every gateway, for balancers without stickiness |
| Use the catalog's list of live nodes | Not built. It lags by seconds, and would abort the transactions of a gateway that is cut off only from the catalog |
| Abort when any gateway dies | Not built. It would also cover a gateway that never carried the transaction, but each restart would abort every transaction in the cluster |
| Abort when the client's TCP connection closes | Not built, though it alone would see a proxy's restart. Some clients and proxies use a connection for each request, and the Rust family closes one whenever it drops a cursor unread |

Asking for each request costs a round trip while the write lock is held, behind any balancer without stickiness. So a gateway now
promises to serve for 100 ms, waits that long after SIGTERM, and each compute shares one answer among its databases. The table gives
the median time of a statement in a transaction that alternates between two gateways, over that of one that stays on the first.
It is from the development build, on loopback and a busy machine, with 1,000 transactions of each kind in each run.

| design | each run's ratio |
| --- | --- |
| no question | 1.26, 1.31, 1.32, 1.44, 1.71 |
| a question for each request ("End a transaction at any sign of a lost request") | 1.76, 1.82 |
| a promise of 100 ms | 1.28, 1.33, 1.36 |

## A baton that is sent again

Aborting at once is simplest, but lets a duplicate made by a proxy end a healthy transaction. Instead the copy gets a baton that
leads nowhere, and the first use of that baton, or a `close` in the copy, rolls the transaction back.

A repeated `COMMIT` finds no connection, just like the first `COMMIT` after a fail-over, and both were told to run the transaction
again. Answering both with `OUTCOME_UNKNOWN` is true but useless, since the second case is the common one. Putting the stream's id
in each record would settle every case, at the price of a new format and bytes on the commit path. The position in the baton settles
most for nothing: if the database woke at that position, the transaction didn't commit. For the time since the wake, the compute
keeps the last 256 commits of held streams. Autocommit statements and batches never touch that list.

## A failure's shape matters

Reading the Rust client showed a second way to half a transaction. It sends `COMMIT` or `ROLLBACK`, `get_autocommit` and `close`
together. If the first result is an error of the whole request, it drops its baton but never reads the second. Python then believes
that its transaction is still open, leaves out the next `BEGIN`, and the next debit commits alone. So the gateway reports a failed batch
step by step, and says that autocommit is on when the request closes the stream.

## What stays open

`@tursodatabase/serverless` drops its baton on any failure of `fetch`. With the real client, a statement after an expired token used
to commit alone, and now fails, since the answer has status 200. After a killed gateway it still commits alone.

- The client keeps `base_url` when it drops its baton, so an address for "inside a transaction" would mark the stray statement.
  But clients are promised a null `base_url`, and a gateway doesn't know its public address.
- Refusing writes without a baton for a while after an abort would hit every new client of that database, and still miss a
  statement that comes later.

Neither was built, and [the manual](../../../docs/clients.md#unsafe-uses) marks that use as unsafe.
