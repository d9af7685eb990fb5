# Damage that a log node had found was never repaired

Found by an independent test of the log and the catalog.

**How it showed.** With uploads stuck, one record was damaged on each of three log nodes in turn. Each node found its damage, all stayed healthy, and in the end the database gave 503 for good.

**Cause.** The node only dropped the record and asked for an upload. The catalog counts a holder by its process, so it never saw the segment as short. A member that had lagged and missed a segment's end was counted in the same way.

**Fix.** The node keeps the account of what it should hold (`log-state/src/node/repair.rs`): unreadable records, and the range of each closed segment that the row counts it for. While any is missing its heartbeat says that it is unsound, and each poll of the row has it copy the segment from the other holders.

A copy also used to skip records that the node already had. So a second damaged frame just behind the first was never replaced, and the copy counted as whole. Records from another node now replace the node's own.

**Cost.** A member that lagged is unhealthy for a few seconds, and fetches what it missed unless an upload comes first.

**Test.** `log_faults::missing_copies::a_record_that_a_read_finds_damaged_is_copied_again`.

Having the catalog strike the node from the segment was the other option. It needs a new stored command, and the node would still have to find out what it lacks.

The finder's script recognises only version 1 of the log's frames, so it now damages nothing. A copy that takes both versions passes, and shows the fault on a34308e.
