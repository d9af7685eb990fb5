# Awake databases outlast the catalog

**Problem.** The manual said that awake databases carry on while the catalog has no majority. On real processes, 100 of 100 stopped at
their idle timeout, and a third of uncached reads hung once one page server of three had died. Besides, 2,000 teams that each committed
once a second with a team's token cost the members ten times the CPU of the same load with databases' tokens.

## Suspends

An idle database stopped serving first, and then asked the catalog to record that. It can't reopen, since its segment is being closed.

| option | outcome |
| --- | --- |
| Let a database that is leaving reopen | Not built. Its `Switch` may be on its way, so a reopened writer could commit past the recorded end |
| Suspend only while heartbeats are answered | Not built. A leader answers them for up to a second after it has lost its majority, and a large fleet sends them seldom |
| Suspend only within 100 ms of a confirmed read | Chosen. Suspends already go in batches, so a compute makes at most ten such reads a second |

A database that falls idle in the 100 ms before an outage still stops. With the default timeout that is at most one in 300 of those that pause.

The wait for a turn used to block the task that also keeps a database's time limits. That was harmless for a second, but not for ten
minutes: a transaction that began meanwhile would never have timed out. The turn is now one more thing that the task waits for.

## Stand-ins

When heartbeats have gone unanswered for 2 s, a read that waits asks its page server, and then the others in an order drawn from the
database's id, to take the database in as a *guest*. The first that answers serves it. The call carries the compute's row.

| option | outcome |
| --- | --- |
| Computes read the store and the log themselves | Not built. It is a second page server inside the compute, with no cache shared |
| Attach the database as usual, with a flag that stops its keeper | Not built. A dozen places look at attached databases, and each would need the flag: trims, `ReadFollowed`, a rebuild's census, reclaiming |
| A second table, which only five kinds of read look in | Chosen. Whatever doesn't know of guests can't act on one |

**Invariants.**

1. A guest's answer is what its own server would give. A read names a history and a committed position, which name one state. The guest
   builds that from a head that the catalog recorded, and from records that its follower reads only up to a commit point.
2. A guest uploads, deletes and trims nothing, and sends the catalog no command. It has no keeper, and its checks of objects put none back.
3. No commit rests on an object that only a guest's cache has. Its replies carry the usual doubt, and the compute's question goes to it.
4. Once the catalog answers the compute, reads go to the row's server again.

| event | what it does |
| --- | --- |
| a restore | One that committed before the outage is a record like any other. None can begin in it |
| a fail-over | None can happen in the outage. If only the compute is cut off, a server reads the row afresh, and a later history is refused as `NotHere` |
| a head that the compute hasn't heard of | The log may be trimmed past the row's head, so reads wait as before. That takes an upload in the outage's last milliseconds |
| an erasure | It needs the catalog. A guest then leaves within 10 s and drops its cached bytes, and the tier's patrol finds whatever is left |
| a token | Page servers see none |
| a budget | A guest counts as stuck, so all guests together get no more than three quarters of `--ingest-mb`. It leaves after two idle minutes |
| a rebuild | Page servers restart, and guests end with them |

## Teams' leases

Each team's lease was renewed by its own read after 500 ms, so every request of a quiet team was a confirmed read.

| option | outcome |
| --- | --- |
| Renew later, after 2 s | Not built. It halves the reads, and a team that pauses for 4 s still waits for one |
| One call with all the teams in use | Not built. The leader's work would still grow with teams times gateways |
| A stored log of revocations | Not built. It needs a format, and a line at every place that changes an epoch, including a rebuild's |
| A list in each member's memory, made by comparing the table before and after each entry | Chosen. No command can change a revocation and miss it |

A gateway asks four times a second which teams have changed since its last *round*, and extends the other leases to when it asked.

**The bound is unchanged.** A revocation returns 4 s after it was applied. Call a lease *right at* a moment if it shows what the table had
then. The old rule was that a lease lasts 4 s from a time at or before such a moment. A round is a linearizable read at a moment after it
was sent, and lists every change since the moment of the round before. So it may extend a lease that was right at that earlier moment or
later. That holds if the earlier round extended it, or had been answered when the lease's own read was sent, and each lease notes that round's number.
The list changes under the table's own lock. It has a random name, drawn at each start and each snapshot that is installed, so a new
leader, a restart or a rebuild extends nothing, and each team in use is read once more.

## Measured

On real processes, two members of three and one page server of three were killed for ten minutes. The idle timeout was 30 s, and all requests had a team's token.

| databases | requests | failed, or waited over 5 s | longest wait |
| --- | --- | --- | --- |
| 300 that commit every 45 s | 4,003 | none | 1.0 s |
| 60 of 14 MB that read random rows | 6,000 | none | 2.6 s |

## What could refute it

The scenes in `catalog_outages.rs` run for minutes with a killed or silent majority and page server, and compare the store's keys
before and after. `team_leases.rs` revokes a token while its gateway is cut off, under the same leader, a new one and a restarted catalog.
The fault run has the episode `catalog-outages`.

## The second reading

A second reader found [no stale read, and no revoked token that outlived its bound](../../measurements/outages-and-repeats-tested.md), but one fault of the budget.
A single heavy guest could take all that the stuck databases may have. Every other guest's ingest then stopped too, so their reads of
new pages hung until the catalog was back. Large holders now stop at five eighths of `--ingest-mb`, and the next eighth is for those that hold under 1/256 of it.
The heavy guest's own reads still wait, and so do those of a guest that has grown past that size.

## A heavy writer's reads, considered again

Its reads of new pages still wait once its records fill their share of `--ingest-mb`. Three ways out were read against the code, and none was built.

| option | obstacle |
| --- | --- |
| spill records to the page server's disk | a timeline frees memory only by a checkpoint, and serves every later page from memory. It would need a third place for pages, with its own index |
| upload a checkpoint, and use it before the catalog has recorded it | a server that has been replaced, and doesn't know it, would read packs that its successor deletes as strays. A guest would have to write to the store |
| refuse the writer's commits once the share is full | the reads would go on, but commits that succeed today would fail |

The first is the one to build. The scene `a_heavy_writer_reads_its_new_pages_without_the_catalog` is expected to fail.
