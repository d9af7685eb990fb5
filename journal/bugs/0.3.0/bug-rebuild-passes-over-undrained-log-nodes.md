# A rebuild passed over log nodes that had left and were undrained

An independent tester found it, beside the fix of [an unfinished drain](bug-rebuild-passes-over-an-unfinished-drain.md).

**How it showed.** Two log nodes ended their drain and were paused, so the backup had them as left. The store then refused uploads. The same processes came back, were undrained and took twelve commits. A rebuild that they were late for didn't wait, and the database served without those, with no finding.

**Cause.** The census knew a return only by a new process in the rosters. The leader held an [arrival](../catalog/bug-catalog-forgets-a-log-nodes-return.md) back by the same test, so an undrain needed no witness.

**Fix.** There are two rules.

- A rebuild spares a node that has left only if no roster has an entry for it from after the backup's end. What the entry says doesn't matter, since the node may be down and draining again.
- A process that has left takes no work until its return is in the backup, or in the rosters and notes of two other log machines that take work. Its undrain waits 4 s for that, and is then refused. If it is undrained while down, it is held back when it comes.

**Why it is safe.** A backup that has the return doesn't spare the node. If it lacks it, the rebuild reads all machines but one, so it reads one of the two rosters. The entry there is at least as late as the return, and so later than the backup. A witness takes work, so the backup or two rosters know of it in turn. A restarted catalog finds one of the two notes, and is rebuilt. A new leader treats every draining log node as one that may have come back.

**Left.** A node that is undrained while down waits only for the notes if the leader then changes, and for nothing if no other log node runs. A backup that alone knew of the return may be lost. These are the gaps of other arrivals too, and were found by reading.

**Cost.** Such an undrain is refused while the store is down and fewer than two other log machines take work. A rebuild also waits for nodes that did leave if a log node first heard of that after the backup's end, as a new one does. `--rebuild-without` ends that wait.

**Not chosen.** To spare only retired nodes would [stop a rebuild after an ordinary scale-down](../rebuilds/bug-removed-log-nodes-stop-a-rebuild.md).

**Tests.** In the scenes `half_roll_overs`: `a_rebuild_waits_for_log_nodes_that_had_left_and_were_undrained`, `a_rebuild_waits_for_undrained_log_nodes_that_are_down_and_draining_again` and `an_undrained_log_node_that_had_left_stays_down_until_the_backup_and_a_log_node_have_its_return`.
