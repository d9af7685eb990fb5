# One hung request failed a transaction, or held up uploads

Two earlier fixes had left these cases.

## A large transaction of several requests

**It showed** as `UNAVAILABLE` at `COMMIT`, after 20 s, on a store that answered every other request.

**Cause.** A silent request is sent again after 30 s, and a still transaction is refused after 20. Only the gateway tried again, and it can't repeat a `COMMIT` by itself.

| option | outcome |
| --- | --- |
| wait for the resend | On paper. A hung store would keep the write lock for longer |
| give the first attempt up sooner | On paper. On a slow store that throws away megabytes that lie in buffers |
| send a second copy beside it, halfway to the refusal | Chosen. By then a store of 1 MiB/s would have taken all the node's uploads |

**Cost.** An upload that has been still for 10 s or more is sent twice. The time to a refusal is unchanged.

## A sweep's listing

**Cause.** A database has one chore at a time, and a sweep waited for its listing, with a turn at the store.

**Fix.** After 3 s the listing goes on in a task of its own, without the turn, and any other chore goes first. The next sweep joins it. Giving it up instead would never sweep a busy database whose listing is merely long.

**Why it is safe.** A sweep reads its pins and its head after the listing, however old that is. An overtaken listing can lack later strays, so it only deletes. It drops no pin and retimes no head, and another sweep stays due.

**Left.** A chore whose own write or deletion hangs still has its records wait for that request's resend, after 30 s.

**Tests.** `a_large_transaction_of_several_requests_outlasts_one_hung_upload` and `records_go_up_while_a_sweeps_listing_hangs` failed before the fixes. Two older scenes hung one request to reach a refusal or the gateway's second try. They now hang its second copy too, with their limits unchanged.

**The second reading.** The argument holds. A sweep deletes only objects of earlier generations and unpinned uploads, by a head and pins that are newer than its listing.
If another head has been recorded meanwhile, the listing lacks that head's key, and the sweep deletes no stray at all. So a database that records a head during every listing is swept only once it goes quiet. That cost storage and no data, and [has been fixed](bug-busy-database-is-never-swept.md).
