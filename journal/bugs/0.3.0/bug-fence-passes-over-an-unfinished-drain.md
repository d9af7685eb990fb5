# A restarted catalog passes over log nodes whose drain never ended

[The journal](bug-drain-settles-a-waiting-roll-over.md) had it first, from a reading of the code.

**How it showed.** Two log nodes were drained, and were declared dead while they still held a segment. Their writer heard of neither, and rolled over onto them. After a power cut that they were late from, the database served without ten of its twelve rows.

**Cause.** The restart gate and the fence took every node that was draining and dead for one that had left.

**Fix.** The table marks each log node whose death it records, unless the leader had seen its drain end. That is the test by which `nodes list` shows it empty. `read::has_left` goes by the mark.

**Why it is safe.** It only adds nodes to those that are asked. A marked node is treated as any other that is silent, so `go-on` and `retire` count for it.

**Rejected.** Asking whether any row names the node misses unlisted segments, which are what the fence looks for. Lifting the drain at the death needs no new format, but a pause of two seconds would then undo an operator's drain.

**Cost.** Two such machines hold up a restarted catalog until they are back, given up or retired. So do two that were drained only after they died, or were stopped just after a change of leader. The mark needs version 8.

**Tests.** The three scenes in `half_roll_overs` whose names end in `their_drain`. Two lose the rows without the fix.
