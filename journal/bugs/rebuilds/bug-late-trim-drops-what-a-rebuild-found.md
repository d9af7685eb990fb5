# A late `Trim` could drop records that a rebuild had found

An independent test of the log suspected it from the code. A unit test showed it; no real cluster has.

**It takes** a head that the lost catalog recorded and the rebuild couldn't use, so that the row goes on from the log, and a paused page server that then sends its `Trim` for that head.

**Cause.** [Lineages](bug-log-node-trims-commits-after-a-rebuild.md) keep an old `Trim` from later segments. But until the node's first poll of the new row, it still covered the old segments that the row lists.

**Fix.** From a rebuild's seal until it next reads the row, a node ignores any `Trim` of the lineages that it sealed. The mark is in memory, so a node that restarts in between is exposed until its first poll.

**Cost.** 16 bytes for each database on a log node.

**Test.** The log node's `a_late_trim_from_before_a_rebuild_spares_the_records_that_it_has_found`.
