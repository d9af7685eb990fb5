# Checks of the whole system for 0.3.0

These used release builds on one machine of 32 cores, which other work shared. Each was made once.

## A zone lost in a storm

At 539cc4a7, three zones had 35,000 awake databases, of which 300 committed each second. 4,000 cold ones woke at 500 a second, and 1,000 quiet ones were written. The leader's zone was lost for good halfway through the wakes. The store had no delay, and the machine's load was about 26.

| the zone was | slowest wake | slowest quiet database | slowest request after the loss | suspended | commits read back from cold |
| --- | --- | --- | --- | --- | --- |
| killed | 0.9 s | 1.9 s | 2.0 s | all 39,000 | all 47,175 |
| silent | 2.6 s | 2.7 s | 2.4 s | all 39,000 | all 47,065 |

No database needed an operator. The script's own verdict was a failure, since it timed the quiet databases from the loss too, and not only from their requests.

## Scripts

- At 539cc4a7, 236 of the 239 scripts of earlier bugs passed, at loads of up to 270. One [is wrong](checked-tests.md). `replaced_compute_begins_a_stale_transaction` couldn't set its case up in time, and `partial_cuts_never_routed_round` **failed** eight cases.
- At a load of 15, these passed: commits beside 35,000 roll-overs, wakes after the leader's loss, wakes beside cold queries, and the large rebuild.
- The rolling upgrade from 7bae59b3 to 2741009e passed, with both kinds of local copy. So did that to 29015581.
- At 29015581, all the scripts on tenants (24), storage (16), recovery (18), SQL (22) and limits (12) passed, as did `replaced_compute_begins_a_stale_transaction`. `partial_cuts_never_routed_round` was stopped after 280 s with no verdict.
- At f0654fda, 235 of the 239 passed. Besides the wrong one, `cold_queries_starve_wakes` **failed**, which is a known issue. `slow_request_reaches_a_new_namesake` couldn't set its case up, and passed at bebefb18.
- `partial_cuts_never_routed_round` **failed** 11 checks of 12 there. At bebefb18, in a network namespace of its own, it **failed** two at a load of about 140. Those two cases passed as the load fell to 11.
- At bebefb18, the scripts on the log (20), recovery (18), storage (16), SQL (22), clients (14), tenants (24) and limits (12) passed, with their controls. Of the 26 on local copies, 20 passed, five show known issues, and one of those issues breaks the sixth.
- The rolling upgrade from 7bae59b3 to bebefb18 passed.
- At e41747ff, `cargo run --release -- up` served a database from a clean clone, and `cargo install` worked from a local git URL. Both reused built dependencies.

## Long fault runs

Each was set for 30 minutes. One kind has real clients, and the episodes of gateways, zones, damage, moves, undeletions, tokens, tiers and cancellations. The other has power cuts, torn writes, old log disks, and the catalog's lost disks and rebuilds.

| build | kind | seed | acknowledged writes | result |
| --- | --- | --- | --- | --- |
| 29015581 | clients | 3787065098 | 66,697 | **failed** after 11 minutes, by [the run's own mistake](../bugs/0.3.0/bug-fault-run-waits-for-a-paused-gateways-applications.md) |
| 29015581 | power cuts | 3816980994 | 373,936 | **failed** by [the checker's](../bugs/0.3.0/bug-checker-flags-a-branch-of-a-stopped-database.md) |
| f0654fda | clients | 3266849262 | 248,264 | every promise held |
| bebefb18 | clients | 338068642 | 329,915 | every promise held |
| bebefb18 | power cuts | 22241313 | 256,857 | every promise held |

After bebefb18, one message changed, and [a page server's overdraft](../bugs/0.3.0/bug-overdraft-passes-a-page-servers-budget.md) was taken out.

## New seeds

The aim of 20,000 for the whole simulator was **missed**, and neither simulator ran new seeds on the last commit.

| simulator | build | seeds | result |
| --- | --- | --- | --- |
| the log's | 29015581 | 200,000 | all passed |
| the log's | with late zones | 75,000 | all passed |
| the whole | 29015581 | about 690 | four **failed**: three by [refused deletions](../bugs/0.3.0/bug-deletions-stop-after-a-members-restart.md), and one probably by [a full disk at a start](../bugs/0.3.0/bug-catalog-member-ends-if-its-disk-fills-as-it-starts.md) |
| the whole, with `zones` | near ce5d4e93 | 200 | six **failed**, by those deletions |
| the whole | with both fixes | about 880 | all passed |

## Planted faults

At 539cc4a7, `teeth.py` caught 118 of its 124 faults. An independent reader followed up the other six at d2c3f702, with a switch for each in one debug build. All six are now caught. The 118 weren't run again.

| fault | why it was missed | now |
| --- | --- | --- |
| Roll over: commits need the new segment too | No commit is shown until it is witnessed, which needs the new segment as well | Both are planted. Seed 2 finds a commit that only two disks know of |
| Rewinds: a rebuild passes over a fenced head | The later term's records gave the head away too | A second scene has no later commit, and gets the lost ones back |
| Stamps: a stamp stops naming a file before that goes | The scene left no time for a stamp to name the file | It waits 2 s first, and a sound disk is then called old |
| Fence: wait for all log machines but one | Not shown. Probably the doubtful wake then held up the whole catalog. It now waits alone | Its scene catches it again. So does a second, in which no other node knows of the wake |
| Rebuild: a change is noted before it is acknowledged | The log nodes got a note in time by another way | A second scene cuts them off, and the change is undone unnoticed |
| Vouching: the tier's part of a lost pack is saved | Memory had the same blocks, and those are saved too | A new scene restarts the page servers first, and loses the rows. Memory's part is planted by itself |

## A record against the promises

An independent tester recorded 38,905 commits and 37,885 reads under 145 faults at 539cc4a7, and no promise broke. That covered lists, settings, tokens, quotas, usage, expiry and the audit log too.
It didn't cover timing, memory, two bad disks at once, `accept-loss`, old buckets, upgrades, published drivers or pushes.

Another recorded 50,199 commits under 302 faults at 29015581, and a third 19,981 at bebefb18, with faults or rolling restarts. No promise broke.
Neither record covers timing, full disks, two bad log disks, overload, quotas, upgrades, published drivers or most of security.

## Leads

- SeaweedFS once ended as its test started it, on a busy machine. We infer that another process had taken one of its ports. Three more runs passed.
- JavaScript's sync can lose an insert trigger's effect after `INSERT OR REPLACE`, and a log's row after an upsert that changes nothing. 7bae59b3 stored both.
- Remnants can hold garbled bytes, and are never replaced.
- A restore ends when its caller leaves, so a proxy's time-out may bar a large one.
- `ADD COLUMN` with a default that must be stored rewrites its table, which can stop a `libsql-experimental` replica.
- A gateway's memory for transfers' SQL has no share for each team.
- A warming gets only about 6% of a link beside one other team.
- `wakes_go_back_to_the_lost_leader` failed once on a debug build, and passed four times on release builds.
- `(?i)\p{L}` differs from sqlean's on U+0345.
