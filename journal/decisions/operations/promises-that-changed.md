# Promises that changed, and pages that disagreed

Between 3674eee and 7bae59b3 the manual was shortened, and the system grew. An independent reader compared the two, and found 21 groups of promises that had left the manual, and 48 promises that had narrowed or changed. The same reader listed where pages disagreed with each other, or with the project's goals.

Each was checked against 6323f7b3. "Run" means one run on a local cluster. A named constant or file was read. A named test exists, and was not run for this.

## Dropped from the manual

All of these still hold. Each is back in the manual.

| promise | evidence |
| --- | --- |
| Every HTTP answer to SQL has a request id | Run: nine requests, with statuses 200, 400, 401, 404 and 405 |
| `up` restarts a dying node within 2 s | `up/supervisor.rs` |
| An ended token's lock is free in about a second | Run: at once after an expiry, and 0.95 s after a revocation |
| A conflict before the first write keeps the snapshot | Run |
| A kept stream takes each baton once | Run, with a temporary table |
| A held request ends with its client, and a deletion stops a pipeline | Run: with the catalog down, with the computes down, and on an endless query, whose client got 404 after 5 s |
| `data_version` ignores the stream's own commits | Run, through a suspend and a kill, and on a replica |
| Old orphans excuse no others, and shadow tables count in a drop | `a_rebuild_cannot_trade_an_old_orphan_for_a_new_one`, and a run on FTS5 |
| An import follows a killed application, and a dump's error has its line | Run, with both kinds of journal |
| Listed statements lack literals, and a cancel leaves commits standing | Run |
| Usage is fresh, with running requests | Run |
| A read holds an old position for a minute | `HOLD_TIME` in the page server |
| Members restart in turn on empty folders beside a dead one | `the_others_restart_in_turn_while_one_is_dead` |
| A second rebuild recovers what the first missed, and a partial one outlasts the old computes | The tests `second_rebuilds`, and `census::outlast` |
| Uploads are signed, and a multipart one's length is read back | `signs_uploads`, and `a_multipart_upload_is_complete_only_if_its_object_has_every_parts_bytes` |
| The fault run allows `DAMAGED` for 5 s after a repair | `DAMAGE_REMEMBERED` |
| A go-between dials only the cluster's nodes | `a_go_between_connects_only_to_nodes_that_it_knows` |
| A database's crash leaves no core file, and shows as `set_aside_at` | `ffi/crash.rs` and the tests `gateway::crashes`. A signal from outside still ends the process in the usual way (run), which was never promised otherwise |
| A first page takes one to three rounds with its hot set | `a_new_user_waits_for_one_chain…` requires two. It depends on right guesses, which the page now says. The misses are a known issue |
| Stuck uploads get three quarters of the memory for records, and long calls are limited and demoted | The page server's `admits`, the engine's `heavy_seats` and the executor's `desk.rs`. The pages give the code's exact bounds |
| Six that only the changelog had: a drained database's place in its quota, an undelete's room, a restore's 45 s, a missed move of the bucket, a rebuild's patience with the store, and its report of idle databases | The first four have tests of their own. The fifth was run. The last is in `backup/` |

## Narrowed or changed

**Restored.**

- A drop never changes another table.
- `/v1/upload` is in the audit log (run). It was at 7bae59b3 too, and the page was wrong.
- A team always has 128 MiB of scratch disk and 512 streams. Both floors were still in the code, and are stated again.
- An erased database's hourly counters leave the store.
- Every release's stored cluster opens (`every_stored_cluster_opens`). Only running side by side needs neighbouring releases.

**Already in the changelog,** as an upgrade step, a feature or a fix:

| subject | changes |
| --- | --- |
| the log and the catalog | who must answer a restarted catalog; the stop after two old disks; five log nodes for three zones; changes need two log machines; held tokens; restoring into a new bucket; the list of nodes with no leader |
| the store | 3 s in an outage; large uploads' patience; keys from a role, which are asked for only on request; residents and the tier's size and life; old usage needs the store |
| SQL | drops in transactions; text that isn't UTF-8; refused PRAGMAs; settings on a closing stream; digits of reals; the syntax of patterns, whose library never changed |
| clients | encryption keys; `PUBLIC_URL_NEEDED`; refusals after a lost baton, which a failed `BEGIN` doesn't end; Python's `execute` of several statements |
| names and tokens | hosts under `--domain`; names by team; a token's pages and export; the catalog for team hosts and signing keys, which are both new |
| management | paced calls; exports' bytes; dumps' rowids and reals; a branch's settings; merged quotas |

**Missing from the changelog at 6323f7b3.** Each is the price of a safety check or a feature:

- A wake's first commit can get 503 while the store is down.
- A restarted log node needs the catalog.
- Most catalog disks going back can lose a command that no commit depends on, with no stated bound of time.
- A restart fails no request only if its role has a node to spare.
- Finding a fault can take 3 s, and a busy database can store 2.25 times its pages.
- A move for balance counts as a wake.
- A rotation keeps tokens until `end-old-tokens`.

**Not withdrawn, since they are bugs.** [The known issues](../../../README.md#known-issues) have them: commits over a lost object, a bad disk beside a node that was given up, a move that waits for the catalog, the waits after a zone's loss, log disks that go back with the bucket, and the clients' unsafe uses and Knex's broken connections.

## Where pages disagreed

**The system now keeps the stronger statement.**

| statement | evidence |
| --- | --- |
| `go-on` fails while something must wait | `going_on_fails_while_a_writer_waits_for_the_only_good_copy` |
| The nodes are listed while a rebuild waits | `the_nodes_are_listed_while_a_rebuild_waits_for_them` |
| "Safe to restart" counts machines | [Upgrading](../../../docs/upgrading.md#restarting-a-node) says so since its fix |
| A `done` migration covers its last round | [Its fix](../../bugs/0.3.0/bug-migration-misses-its-last-round.md). A later restore undoes it, as it does any commit |
| Where every log node names one of three zones, one zone's loss takes no commit | [Commits in two zones](../commits/commits-in-two-zones.md) |
| The audit log has each call of the Platform API | Run, for the upload |

**Both pages were true, and one left something out.** It now says it:

- A wake needs three log machines. With two, a commit would have no copy to spare.
- One restored log disk is repaired. The warning is against two.
- Accepting a loss or a rebuild, and reinstating, are an operator's by design.
- A resident's pages may be copied while it is idle.
- A self-signed token can read every row, by SQL or by sync, and can make no management call.
- Pages that 0.2.0 wrote can end in deleted text until a `VACUUM`. That upgrade step was only in the changelog.
- A reset or an upload passes tokens to the new `id`.
- Creations in an outage of the store stop at about 10,000.
- A dump from Turso can renumber rowids, and local copies don't take every database.
- A request's 32 MiB comes before a statement's 64 (run).

The README's summaries also left out that the packages can't guard an ORM, and that some cold reads take a round more.

**The stronger statement stands, and a known issue breaks it.** That is so for revocations after log disks go back with the bucket, clients that split transactions, commits over a lost object, moves in an outage of the catalog, a stopping gateway's sockets, children that are put back after a rebuild, `offline` and open cursors in embedded replicas, deleted words in full-text indexes, waits after a power cut, and slow first pages.

**The stronger statement stands, and nothing listed what breaks it.**

- A replica that is cut off shows a lost history. Run: after three log disks were lost and that was accepted, a new commit took position 2. A gateway that was cut from the catalog then answered `Tidewell-Min-Position: 2` from the old replica, with the lost row. That happened twice in two runs, and on 7bae59b3. A rebuild waits out replicas' leases, and a blind take-over didn't.
- An awake database [takes commits](../../bugs/open/bug-commits-above-a-hole.md) until it hears that an earlier one's last copy has died. Read, and not run.
- Two old log disks go unreported if the compute's and the page server's disks fail too. Read, and not run.

**By design, the goals are met in another way.** A large transaction's pages go to the store before its record goes to the log. An idle database costs its bytes and the expiry of its history. A wake fetches ahead. The full size was measured once, on an earlier commit, as [Performance](../../../docs/performance.md) says.

## Conditions added since 7bae59b3

Another independent reader checked each change of [the promises](../../../docs/promises.md), by reading.

| condition | verdict |
| --- | --- |
| A wake needs three log machines | The page on recovery said so at 7bae59b3 |
| Only an operator accepts a loss or a doubtful rebuild, or reinstates a database | So did that page. [More rebuilds are doubtful now](../../bugs/0.3.0/bug-old-log-disks-prove-an-old-backup.md), which is the price of a fix |
| A restart fails no request if the node is safe to restart | The page on upgrading required that. It now counts machines and zones |
| A reset passes tokens on, and not the header | The page on previews said that it keeps tokens and gets a new `id`. The header's promise is unchanged |
| A database that was opening a segment waits for any silent log node | A new wait, and [the price of losing no commit](../commits/settling-segments.md) |
| So may the whole catalog, for one wake | It excused [a bug](../../bugs/0.3.0/bug-one-wake-stops-the-catalog.md), which is fixed. It is narrowed to a catalog that has lost commands |
| An index's notes of deletions can pass a quota | Weaker on purpose, since [a full database couldn't make room](../../bugs/0.3.0/bug-full-database-cannot-delete-rows.md). The promise lacked the bound, and now has it |
| A commit is in two zones | Stronger. It claimed too much just after a third zone first joins, before writers have rolled over, and now says so |
| The known issues list where clients break the promises of sync | It read as an exception, and some of those bugs are the server's. The page now says once that open bugs break its promises |
| Receipts, slow writers, drops, and clocks that jump | Stronger, or a refusal in place of a wrong answer |
| A replica's identity, for each generation | The same open bug, in the new design's terms |
