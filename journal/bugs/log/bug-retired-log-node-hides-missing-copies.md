# Retiring a log node hid its missing copies

Found by an independent test of the log and the catalog.

**How it showed.** A lost log node was retired before its segments could be copied. Every listed node was then healthy, so the operator replaced the next disk, which held the last copy.

**Cause.** A short segment is put on the account of the node that lost it, and the list left out every node that was retired and stopped.

**Fix.** Such a node stays listed, as unhealthy, until nothing is short on its account. It is also listed while a new leader has yet to judge it.

**Cost.** A retired node leaves the list a little later, and can show for a moment after an election.

**Test.** `log_faults::missing_copies::a_retired_node_is_listed_until_its_copies_are_made_again`.

Marking the remaining holders as unhealthy would have needed no new field. But an operator's answer to an unhealthy node is to replace it, and those nodes hold the last copies.
