# Earlier testers' scripts, on 0.4.0

Earlier testers left 431 scripts, each of which starts a cluster of real processes and shows one fault. They are kept outside this repository. A checker who had written none of Tidewell ran them on a release build of 7acb408b. Later commits were not covered.

The 32-core machine also ran the whole test suite, two fault runs and the simulators, so its load average was between 116 and 654. That matters for every script that judges by time. Each result here has the load at its end.

**No script showed a lost commit or a wrong answer that is Tidewell's.**

| scripts | ran | passed | the others |
| --- | --- | --- | --- |
| faults that were fixed by 937884c9 | 384 | 379 | three scripts are out of date, and two missed their times |
| losses that were open at 937884c9 | 9 | 8 | one is out of date |
| clients' faults that were open then | 3 | 3 | |
| a hot writer's missed leaves | 1 | 1 | |
| partial failures that were open then | 9 | 9 | |
| overload, which needs a quiet machine | [below](#overload) | | |
| defects inside published clients | 6 | 0 | five show as before. `failed_push_commits_half` breaks with "database is locked", as before |
| those that are run by hand | 14 | [below](#scripts-that-are-run-by-hand) | |

## Scripts that are out of date

| script | what it gave | cause | in its place |
| --- | --- | --- | --- |
| `cut_compute_commits_in_one_zone` | "zone a alone acknowledged a commit" | It waits a fixed 20 s after a third zone is named. The promise now [starts when zones bind](../decisions/commits/when-zones-bind.md), and the script's own text says to wait for such a status | A copy asks a second gateway for `zones_bind`, and heals the cut if it is off. Zones didn't bind during the cut, and no commit was made in one zone once they did, in two runs of two. Its control passed. A first try broke, since it asked the gateway that was cut off |
| `package_reads_outside_its_transaction`, `package_commits_past_an_error_that_nobody_caught` | the application doesn't start | Each copies `index.js` alone, and the JavaScript package now has several files | Unchanged, but given a one-line `index.js` that exports the real package, both pass, as do their controls. A first try named the wrong folder |
| `rebuild_skips_log_disks_that_changed_their_name` | "moved-log-1 is not healthy" | It accepts only a node that takes its new name or ends. The node keeps its folder's name and runs on, [as the manual says](../../docs/deploy.md#names), so the fault's first step can't be taken. That rule is in 937884c9 too | |

## Scripts that missed their times

| script | load | what it gave | what is known |
| --- | --- | --- | --- |
| `partial_cuts_never_routed_round` | 541 | no request was answered during any of its six cuts | Two cases failed again at a load of 400, and 937884c9 failed the one that ran beside them in the same way. Even the uncut links stopped, and the catalog had no leader. All traffic passes through one Python relay, which reads `/proc/net/tcp` for each connection during a cut. That file had 41,000 lines, and one read took 0.23 s |
| `cold_queries_starve_wakes` | 279 | the neighbours' wakes had a p99 of 4.3 s, against 2 s | Its other limit held: the largest page server took 1,897 MiB of 2,048 |

## Scripts that are run by hand

| script and case | load | result |
| --- | --- | --- |
| `rolling_upgrade_fails_embedded_replicas`, from 937884c9 | 268 | passes |
| `rolling_restart rolling` | 549 | passes |
| `zone_loss control`, and `power` with `--give-up-after-ms 15000` | 538, 532 | both pass |
| `scan_after_a_ping_is_slow`, `one_connection_queues_its_misses`, `creations_from_a_template_are_slow` | 152 to 177 | pass |
| `first_compute_back_takes_everything`, `new_nodes_get_no_work` | 547 | pass |
| `zone_lost_soon_after_another_returns` | 167 to 582 | `stop` passed its one run. In `loss`, one database of 12 waited in 2 runs of 13, and no row was lost. One of the other 11 results was overwritten by a run beside it. That case loses a zone and restarts another's log nodes, so a take-over waits for the silent node. In the run that was read, it named that node and `nodes go-on`. The script then ran `go-on` and retired the zone's log nodes, and the database served with no loss to accept |
| `take_over_waits_for_a_dead_log_node` | 172 | shows the wait, which is the safe default |
| `sqlalchemy_threads_abort_each_other` | 130 | shows the client's defect |
| `store_outage down` | 349 | All 83,335 commits were right, and none failed. One kind of call, a branch, took over 2 s or failed as late as 39 s after the store's return, against 30 s. The load nearly tripled during the run |
| `rebuild_waits_for_the_store copies` | 425 | 40,000 databases were rebuilt in 25 s, against 15 s. That took 264 listings and 280 GETs, so it no longer opens each copy |
| `full_audit_log_slows_the_catalog` | 597 | broke at an assertion, with no verdict. It asserts that every wake succeeds, and every creation with 4,000 under way. Which assertion failed wasn't kept |

These were not run: `large_database` needs 10 GB, `upgrade_with_a_dead_member_never_ends` needs a build of a34308e, and `storm_with_a_fault` needs a quiet machine. Nor were the other cases of the scripts above.

## Overload

`overload_leaves_no_answers` and `new_compute_cannot_relieve_an_overloaded_one` pin a compute to one core and measure its capacity, which means nothing at such a load. They had not run when this was written.
