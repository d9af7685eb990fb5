# Commits go on after a known loss

Found by an independent tester. The page server had logged a lost pack, and `stopped_databases` was 1. An update of a row in that pack was then acknowledged, and gave `DAMAGED` after an eviction.

**Cause.** The loss travelled only on replies of pages, so a compute that had its pages never heard. It also ended with the page server's process.

**Fix.** The loss is marked in the database's row, and each commit of a marked row needs its page server's leave. [The design](../../decisions/storage/confirmed-objects.md) has the rule and its cost.

**Test.** `a_known_loss_stops_commits_to_cached_pages_through_restarts_and_moves_until_the_object_is_back`, on the simulator. Without the fix its first commit is accepted.
