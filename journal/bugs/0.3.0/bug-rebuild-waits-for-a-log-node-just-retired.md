# A rebuild waited for a log node that had just been retired

An independent tester's script for [another bug](bug-rebuild-hides-commits-of-removed-log-nodes.md) found it.

**It showed** when every node was stopped just after `nodes retire` had returned, and the catalog was rebuilt from a copy older than that node. The rebuild waited until it was given `--rebuild-without`.

**Cause.** The rosters hear of a retirement only with the next news of the fleet.

**Fix.** A log node's retirement returns once the rosters of two machines have it, as its arrival does. A rebuild reads one of those, and the later entry wins. After 2 s the call returns anyway, since a roster that lags only makes a rebuild wait.

**Cost.** A retirement waits for one small write on two machines.

**Test.** The scene `old_buckets::a_rebuild_does_not_wait_for_a_log_node_whose_retirement_had_just_returned`.
