# Log nodes join, return and leave through the backup

**Problem.** Three bugs had one cause: the set of log nodes could change while the store refused uploads.

- Two drained log nodes [came back](../../bugs/catalog/bug-catalog-forgets-a-log-nodes-return.md) beside one other log machine, and took commits. A rebuild passed them over, and lost five rows of five with no report.
- Drained log nodes [took the only copies of a new row along](../../bugs/catalog/bug-drained-log-nodes-take-a-creation-along.md).
- A new leader couldn't know which draining nodes had left, so it refused to undrain one that never had.

**Options.** Notes and rosters on other log machines had stood in for the backup. They can't where fewer than two such machines run, which is just when nodes are added. A drain could have handed its rows on, but their room can fill, and copies aren't merged. Waiting for the store is one rule for all three, and was chosen.

## The rule

1. A table *passes over* a log node that it lacks, that is retired, or that went down after its drain had ended. Any command that ends this marks the node's arrival, with a number. A marked node is recorded as down, whatever the leader proposes.
2. The leader lifts that mark with `Admit`, once the store has every command so far. Other log nodes must first [note that index](#the-note-is-required-too).
3. A draining node refuses notes that are the only copy of a row or an audit entry. While it has any, it reports a database, so its drain doesn't end.

## Why it is safe

Writers choose log nodes from the recorded fleet, so a node has a commit only after its `Admit`. The backup had its arrival before that. So the backup passes the node over only if it also has a later `Left` or retirement, and the node can take no work after those without a new arrival.
A rebuild waits for all machines but one of those that it doesn't pass over, and a commit is on two. A catalog on old disks that lacks the arrival finds the backup or a note ahead of it, and is rebuilt.

A late `Admit` names its arrival's number, so it can't lift a later mark. A forgotten `Admit` only makes the node wait again. A new leader reads the marks from the table, and needs no memory. So an undrain waits for nothing.

A drain ends only after a run of heartbeats that show the node empty, and aware of the drain. From that awareness on it takes no only copy, and it drops one only when the backup has it. So a node that has left keeps nothing that the backup lacks.

Restores, erasures, tokens and budgets don't touch the marks. A rebuild marks the nodes that its backup lacked, and they are admitted at their first heartbeat.

## Cost

While the store refuses uploads, no log node can join, and a drain may not end, though log disks fill just then. A plain restart doesn't wait. With a sound store, a new node waits for one piece of the backup.

## The note is required too

At first the note of an arrival was only tried, so that nodes could join a cluster that had lost its others. A catalog on older disks, with the store down, could then pass the new nodes over, and their commits with them.
From that catalog's side nothing tells the case from a sound restart, so either the arrival or the restart must wait. To have every restart wait for the store, or for every log node, would make common faults stop the cluster. A wait is better than a loss, so:

1. A node is admitted once two *admitted* log machines have synced the note, or one if there are at most two, or none if there is none. Those that are down or hung count until they have left or are retired.
2. A restarted catalog passes over the store only if two machines have answered with their notes, from every log node on them, and its table shows a node on each as admitted and not draining.

Take a table that lacks some arrivals, and the first of those nodes to be admitted. The table has the arrivals of all that were admitted when that one's note was asked for. If two of those have the note, the catalog hears all machines but one, and is found behind.
If at most two were admitted, at most one of those lacks the note. Any other node that the table shows as staying has since been drained or retired. A drained one has heard of its drain, which the table lacks, so it too shows the table to be behind. A retired disk is one that the operator has declared gone. So one of rule 2's two gives the table away.

What a drained node has merely heard isn't synced. So one that loses power within seconds of its drain's end, and runs again, counts as an old disk, as a retired one does.

**The price.** New nodes can't join beside one sound and two dead or hung log machines, until one of those is mended or retired. `nodes retire` needs no log node, so a cluster that has lost them all can still get new ones. The leader's log says what a node waits for.
Until then the new node takes no copy either, so a segment that is down to one copy stays so. The scene `a_hole_waits_for_a_dead_node_whose_new_disk_has_a_copy` met that, and now also retires the dead node that had none of the segment.

| form | outcome |
| --- | --- |
| both of two machines must note it | three scenes showed that one death then kept returning nodes out |
| all that are alive, of at most two | a hung disk's node is alive, so retiring one of two hung disks wasn't enough. Rule 2 also counted a machine whose other node, with the only note, was silent |
| a note for each node that waits | each try reads the whole fleet, so 300 nodes that join at once would read 90,000 records, up to 20 times a second |
| **any one of at most two, and one note for all that wait** | chosen |

Restores, erasures, tokens and budgets play no part. A new leader reads the marks from the table, and notes its own index.

Two scenes required nodes to join beside log nodes that were all but one hung, or all cut off. `hung_log_disks_keep_out_no_new_node` became four scenes in `node_names.rs`, which require the wait before each needed retirement, and the join after the last. The last step of the scene of an undrained node in `half_roll_overs.rs` now requires the wait, and a further step the join beside one log machine. The two scenes of the loss are at the end of `arrivals.rs`.

### Scenes that failed beside it

- **Three scenes found the first log node unused.** A lab counted as started once the catalog listed every node as healthy, but computes hear of that up to 50 ms later. Now that log nodes wait for each other, the last is admitted just before the start. `a_wake_that_died_long_ago…`, `a_log_node_outlives_a_full_disk` and `only_a_few_writers_at_a_time…` then failed their checks that this node had had work. Scenes now begin one heartbeat later, and the first of those passed ten seeds of ten.
- **`nor_one_of_a_forgotten_roll_over…` depends on its seed,** and fails with seed 3, which isn't among its own. The segment after the drain then has two members in one zone. The scene pauses the only member of the other zone and expects a commit, which is rightly never acknowledged. Why the drained node's zone was left out wasn't confirmed. The scene cuts the leader off from the log nodes, and it found that zone's other node dead 0.1 s before the rest, and 0.9 s before the new segment showed.

## What is left

- The rosters stay, since an old bucket or a backup with a gap can lack an arrival. `leader/arrivals.rs` serves clusters before version 9, and goes in the next release.

## Tests

The scenes in `arrivals.rs` have nodes join, return and drain in an outage of the store, and then rebuild the catalog with late log nodes. `doubtful_wakes::nor_do_two_that_come_back_beside_a_single_log_machine` was expected to fail, and now passes.

`drained_log_nodes_take_a_creation_along.py` asked too much: it required that drains end, and that wiped nodes rejoin, while uploads fail. The rule refuses both, even in the script's control. The scene `a_drain_ends_only_once_the_backup_has_the_creations_that_its_node_keeps` replaces it, and requires that the row's keepers can't be replaced at all.

## The second reading

A second reader found no hole beyond that of the note, which was then only tried. On real processes, returned log nodes took no commit while uploads failed, so neither a rebuild nor old disks lost one. An undrain succeeded after a change of leader. A new cluster that started before its store was healthy 2 s after it, and a whole cluster restarted without its store.

- The rewritten scene in `half_roll_overs.rs` is stricter than the old one, since notes no longer admit a node. It checks that the node is listed as down, and `arrivals.rs` checks that it takes no commit. No test now covers the wait of an undrain before version 9.
- The deleted script did ask for what the rule forbids. Its replacement checks the rule, but stops short of the rebuild that the script ended with.

The required note was later read again, and tried [on real processes](../../measurements/the-leader-and-its-terms-tested.md). A catalog on disks from before three arrivals acknowledged nothing while those nodes and the store were down, and was then rebuilt with every row. The rule for at most two admitted machines was only read.
