# Commits go on after a read has found the loss

Found by an independent tester of [the new check](../../decisions/storage/confirmed-objects.md). A `SELECT` got `DAMAGED` for a missing pack, and 3 s later an update of a cached row in that pack was acknowledged. So was one in a branch, after its parent had been stopped.

**Cause.** Only the check itself recorded a loss, and only for its own database. The store's earlier word on the object also stood for its 15 minutes.

**Fix.** A read that misses an object has it checked at once. A check that finds a loss withdraws the word, and has every database on that server that relies on the object check it too.

**Cost.** One `HEAD` after such a read.

**Left.** A branch on another server doesn't hear, and waits for its own next check. An export told no page server either, and [now does](bug-known-damage-stops-no-commit.md): `a_loss_that_only_an_export_finds_stops_commits`.

**Test.** `a_loss_that_a_read_finds_stops_commits_in_its_database_and_in_a_branch`, on the simulator.
