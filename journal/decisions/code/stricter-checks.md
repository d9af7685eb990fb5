# Making the checks as strict as they were, and wider

**Problem.** A review of the tests at 73f3dc6 found some that had lost their edge, and kinds of request and fault that no check drew. Many bugs were in just those places.

**The rule for all of it.** No old seed's schedule or weather changes. New faults have new kinds of episode, a new option, or a new range of seeds.

## The log simulator

Seeds from 1,000,000,000 on draw as before, and then add slow disks, slow records or aimed damage. The first two last past healing, since the bugs were writers that never got through at all.

*A node that lost a record is not trusted* had survived 100,000 seeds. To matter, a commit must be on two disks only, its writer must die before it announces the commit point, one copy must be found damaged by the
take-over's own fetch, and the other must stay out of reach through two rounds of sealing. Chance had once lined that up. Now a fault is aimed at the acknowledgement, and the rule's removal is caught within 100 seeds.

On 73f3dc6 the fifth of these seeds finds [the slow disks' bug](../../bugs/log/bug-slow-log-disks-never-commit.md). All 46 weakened rules are caught, the hardest at seed 38,937.

The slow seeds found three more bugs: [a forgotten segment](../../bugs/log/bug-log-node-forgets-a-slow-take-over.md), [a superseded take-over](../../bugs/log/bug-superseded-take-over-never-ends.md) and [a tail too long for its log](../../bugs/log/bug-tail-outgrows-a-small-log.md).
Two things were the new weather's own fault, and were changed:

- Each message that the storm lost had all those behind it sent again, so a slow link was left with minutes of copies. TCP loses no single message. During the storm a link now drops records once it is 10 s behind.
- A slow disk can need more than 180 s for its backlog. Slow seeds have 900 s to converge, and the others 180 s as before.

## Scenes

Scenes ran only without detours. Each now also runs on two seeds with detours on everywhere. Seven need their cuts or slow links to hold, and stay as they were. The fault run and the simulator have `--detours-everywhere`.

`a_slow_compute_is_drained` has its bound of 1,500 ms again. Its first fault is a scene of its own, and [showed a bug](../../bugs/0.3.0/bug-often-late-compute-is-not-drained.md).

Three fixes had [rested on reading the code](fault-run.md). A create's `CONFLICT` and the missing window now have scenes, in `held_up_calls.rs`. A create's `INTERNAL` has a unit test, since the answer races the gateway's exit.

## Episodes

`undeletions`, `cancellations`, `damaged-objects` and `ending-tokens` each act on a database while nodes fail. The checker learned three things for them, each with tests that it still fails otherwise:
a database may come back, a cancel may interrupt a statement, and `DAMAGED` may come while an object is spoilt.

The first runs showed `DAMAGED` for about a second after the object was put back, because a page server pauses before it reads again. The checker allows 5 s.

Since then about 240 seeds of the simulator with these episodes have passed, and a run of 70 s on real processes. So have 400 new seeds with the usual episodes, half of them with detours everywhere.

The audit log and the cluster's identity still have only their own tests.

## Replicas get no grace

A revocation or deletion now [waits for replicas](../../bugs/tokens/bug-revocation-returns-before-a-lease-ends.md), but the checks still gave them 10 s. Now a revoked token is tried on replicas at once, and again 10 s later,
so the load keeps its pace and no schedule changes. Two scenes in `cut_off.rs` lost their pause of 10 s.

A deletion whose outcome is unknown, and whose repeat gets 404, kept the 10 s until [that repeat waited too](../../bugs/deletion/bug-repeated-deletion-returns-before-a-lease-ends.md). Now it has none either.

550 new seeds passed, 300 of them with the surge of tokens, and so did three rounds of the short runs on real processes. With the wait taken out of the gateway, both scenes fail. Forty seeds with that surge didn't, so the scenes are what guards it.

## A second reading of the changed tests

An independent check read the changes to `crates/checks`, and to the tests in `tests` folders that 73f3dc6 already had. It read only the latest changes to newer tests, and no unit tests beside the code.

| change | verdict |
| --- | --- |
| `detours::late_reads_leave…`, split in two | Was looser, at 4 s. After a fix in the compute both halves have the old 1.5 s, and pass 24 of 24 seeds. The half that requires a compute to leave has another fault, [for a reason](../../bugs/tools/bug-late-reads-scene-races-a-verdict.md) |
| `Lab::whole_backup` makes no creation | As strict on the rebuild. But it was the only check that saw `backup_behind` rise, and four others wait for its zero. Restored as `catalog::the_backup_counts_as_behind_until_the_store_takes_it` |
| `storage::a_window_that_is_lengthened…` | Had stopped checking `oldest_position` in the call's own answer. Restored |
| `gateway_shares` waits for empty socket queues | As strict: only the set-up changed. It matched one port, and so could wait on another test's connection. It now matches both |
| `explains` allows `SQLITE_INTERRUPT` | Sound. It needs a cancel of the same database meanwhile, or a suspend and half a second, as the manual says. The write must still not show |
| `explains` allows `DAMAGED` | Only in the new episode, and for that database |
| `gateway::mistakes`, deleted databases past the quota | As strict. It expects exact lists under the new rule, and now also brings the oldest back |
| `fail_over::an_unanswered_read…` | As strict. Each outcome has one exact code, and the final rows are checked as before |
| `access`, `activity`, `transactions`, `tenants`, `cli`, the engine's `protocol`, `with_libsql.py` | Each follows a change of behaviour, and expects one exact answer |
| `revocation`, `large_answers`, `imports` | What each had lost is back, there or in a test beside it |
| `lost_objects`, the neighbours' memory | Same assertions. Its fault is now refused uploads, since a damaged ledger no longer stops them |
| `long_waits`, the cold write | Its assertions are stricter, and it passes 24 of 24 seeds. But it now has a cache of 256 MB, where the expected failure had 8, so it shows the fix only with a roomy cache |
| the slow rehearsal changes half the rows | As strict: the same bound, and more to read |
| the store's check, without `HeadObject` | Right, as that call is gone. Its replacement, the length in a `Content-Range`, has `the_check_of_a_store_finds_that_its_ranges_lack_the_objects_length` |
| the log simulator's 900 s and dropped records | Only on the new seeds. The old ones draw and are judged as before |
| scenes with detours, and the rest | Additions only. Seeds 0 and 1 run as they did |

Every tooth's text still matches. *The stale catalog survivor* had been edited and not run: seeds 0 and 1 both catch it, and 16 seeds pass without it.

## Expected failures

Each `should_panic` expects the words of one assertion or error. Those on real processes failed as expected in 10 runs of 10, on a loaded machine. The late upload's scene did on 16 seeds of 16.
The cold transaction's did on all 8 without detours, and on none with them. One failing seed is enough, and two of its four have no detours.

Three scripts took any error for their bug, and now require its own. `restart_beside_a_new_death_stops_wakes` needs no pledge to have been made, which a stall can undo, so it is marked `depends_on_timing`. So is the script that counts an idle database's uploads in 15 s.
`two_old_log_disks_lose_commits` showed its fault in 30 runs of 30.
