# Calls on nodes escaped the audit log

Found by an independent test of teams and limits. Half of the drains whose client hung up at once took effect with no record.

**Cause.** A call on a node is recorded only afterwards, and hyper drops that work when the client leaves.

**Fix.** The record is written from a guard, which runs however the call ends.

**Cost.** None.

**Test.** `isolation::management::a_call_on_a_node_is_recorded_though_its_client_hangs_up`.
