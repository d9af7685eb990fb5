# An erased branch and its parent still filled the quota

Found by an independent test of teams and limits. A team erased a database and its only branch, in either order, and got
`SQLITE_FULL` for 5 s though it had nothing else.

**Cause.** An erasure discounted only a database that nothing pinned. A branch's pin lasts until its objects have gone.

**Fix.** An erasure discounts the database and each of its erased ancestors, if only erased branches pin them. The pins stay, so no
object goes any sooner.

**Cost.** Every erasure of a database with a head sends the second command, which reads the pins of its erased ancestors.

**Test.** `isolation::quotas::a_parent_and_its_branch_free_their_room_once_both_are_erased`.
