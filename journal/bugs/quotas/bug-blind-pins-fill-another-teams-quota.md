# A rebuild's blind pins filled another team's quota

Found by an independent test of [the fix that made those pins](../rebuilds/bug-rebuild-pins-nothing-for-an-unreadable-branch.md), which brought it in.

**It showed** when the backup lacked a database whose head was damaged, so that a rebuild pinned every older one. An unrelated team then erased a database, was still charged for it, and got `QUOTA_EXCEEDED`.
Putting the head back and reading it didn't release the pins, though the report said so. Only a write did.

**Cause.** An erased database with any pin counted as an ancestor in use. And pins are given back when a page server tidies the branch, which a read doesn't bring about.

**Fix.** The pins and the objects stay. But beside an unplaced pin with no loan, an erased database counts only for what its other branches have borrowed. That is checked after every change to its row, so it covers the end of its time in the trash too.
The rebuild also makes the unreadable database due. A page server then keeps trying its head, and gives the pins back as soon as that is there, as the report says.

That brought in a fault at first, which the original script showed: a read just after the head was put back got the `DAMAGED` of the page server's last try. A page server now keeps that answer only if somebody had asked.

**Cost.** The operator pays for those objects, and goes on paying if they turn out to be a real branch's. Each such database costs a request to the store and a line of the log every second, until it is mended or erased.

**Tests.** `catalog_recovery::unreadable_heads::another_team_has_its_room_*` and `a_branch_is_read_as_soon_as_its_head_is_back`, and the state machine's `teams::*precaution*`.
