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

## Leads

- A warming gets only about 6% of a link beside one other team.
- `wakes_go_back_to_the_lost_leader` failed once on a debug build, and passed four times on release builds.
- `(?i)\p{L}` differs from sqlean's on U+0345.
