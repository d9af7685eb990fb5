# One id for teams, and one type for their shares

**Problem.** Computes keyed teams by a CRC-32C of their names. So did the page server's scheduler, which the first reading of the code had missed. `team-oanrbesl` and `team-vznhjqww` collide, and a
random search finds such a pair in a second. Six tables of teams, in the gateway, the compute and the engine, each had their own key, lock and way of forgetting a team.

| the id | verdict |
| --- | --- |
| The catalog's random `Team::id` | Rows and databases' tokens lack it, so a wake would need another read, or both formats would change |
| A number from a table in each process | It takes a shared lock for each request, and numbers that depend on the order of arrival would change what a simulator's seed does |
| 128 bits of SHA-256 | It is small, but costs a hash two or three times in each request |
| **The name itself, in 64 bytes** | Chosen. It is `Copy`, needs no hashing to make, and can't collide |

`Shares` is one resource, `Share` a team's account of it, and `Permit` an amount. An account is two atomic counters, the team's and the total. Only finding it takes a lock, and
a database finds its accounts once, as it wakes. So the engine's allocator does the same three atomic additions as before. Holding a stream no longer takes the tally's lock twice, and a gateway no longer computes
a SipHash for the connection and the payer. The executor hashes 64 bytes for a task's group in place of four. None of this was timed.

Tokio's semaphore takes a lock at each release, so it couldn't serve the allocator. Waiters queue on a fair mutex, and a release wakes one only if a counter says that one waits.
A refusal uses compare-and-swap. Adding first and undoing would let one team's refused 256 MiB refuse another team's request meanwhile.

The limits keep their three rules: a half, a quarter, and "as much as remains free". One rule would change figures that the manual promises, and gains users nothing.
A lock holder's reserve is a `Shares` of its own, as it was a lane of its own.
