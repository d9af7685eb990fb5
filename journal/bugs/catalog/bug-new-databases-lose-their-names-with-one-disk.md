# New databases lost their names when one catalog disk was emptied

The simulator found it, with seed 1023284 of commit 73f3dc6.

**It showed** as two databases that had just been made giving 404. One member had got an empty disk as another lost power, and the catalog had rebuilt itself,
though its leader had kept everything.

**Cause.** The first guess was that the leader's table had been dropped. The replay shows that it hadn't: the backup reached the moment of the fault. Both
creations were still under way then, with their objects written, and were answered just after the rebuild had named those objects `recovered-ID`. So it is [the
import that a rebuild overtook](../rebuilds/bug-import-during-a-rebuild-gets-another-name.md).

**Fix.** That bug's. The rebuild itself is right to start, since a leader that seems whole may have been replaced unawares.

**Cost.** None.

**Test.** A seed belongs to one build, so the test is `catalog_recovery::names::an_import_that_a_rebuild_overtakes_gets_its_name_and_team`.
