# A held request, and a name that is used again

**Problem.** Requests name a database by name. One that was held, in a socket, in the wake queue or behind a catalog election, looked the name up
late, and could delete, restore or write to a database that was created after its client had given up. Calls were already bound to an id from their first lookup on.

**Options.** None was timed, since the check is one comparison on a request that wasn't held.

| option | why not, or why |
| --- | --- |
| Bind to the first id that the gateway sees | Its first sight is often a cached route, which may be an earlier database's, so a delete and a create through another gateway would fail the next good request. It also misses a request that is held before its first lookup |
| Refuse whatever was held for over a second | It ends the holding of requests through an election |
| Keep a creation time in the row | Exact, but it takes a new version of the row and of the backup |
| Put the time in the id (chosen) | No format changes, and every route has its id already. 84 bits stay random. An old, random id falls inside a hold of 20 s about once in a billion |
| Let the caller send the id (also chosen) | The only thing that covers the way to the gateway, and it needs no clock. libSQL clients can't add a header, but a database's token has the id |

The refusal is 404, which is true: at some moment while the request was held, the name had no database.

**Clocks.** The time is compared across two gateways, by the cluster's clock, with a margin of 100 ms. A request that isn't held passes whatever
the clocks say, because an id from the future is ignored.
