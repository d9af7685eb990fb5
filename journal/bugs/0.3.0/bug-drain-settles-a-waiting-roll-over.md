# A drain of silent log nodes loses a waiting database's commits

An independent tester found it, soon after [marked rows](bug-one-roll-over-stops-the-catalog.md) came in. No release had it.

**How it showed.** After a power cut during a roll-over, four of seven log nodes were late, and the database waited. The operator drained the four. The database then served without 10 of its 16 rows.

**Cause.** The fence doesn't ask a node that is drained and down. It found such a node's marked disk neither among the silent nor among those read, and took it for replaced. So it waited for nobody, and gave the holders' seats to bystanders.

**Fix.** A drain moves nothing of a marked row, so it excuses no node. A marked disk that the table still has under its name is silent, unless it is retired, declared lost or seen to be old. Later fences and rebuilds go by the same function.
An operator's word counts for a drained node as for any other.

**Why it is safe.** The ruling is now the one that the row would get without the drain.

**Cost.** The database waits until the node is back, given up or retired.

A node that was drained and down before the catalog stopped was [another bug](bug-fence-passes-over-an-unfinished-drain.md).

**Test.** `a_marked_row_waits_for_drained_nodes_until_they_are_retired`.
