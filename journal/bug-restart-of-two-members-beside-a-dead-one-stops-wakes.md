# Two members that restart together beside a dead one stop wakes (open)

It was found by comparing the promises with the code. They except only a member that dies in the same few seconds as the others restart.

**It shows** as wakes that wait for an operator, however long ago the third member died.

**Cause.** [Pledges](absent-members.md) are held only in memory, since a holder's old disk could bring back one that had been withdrawn.

**What was tried.** Holders kept them on disk too, and one from a disk counted only if every other member that answered had found its own. Then either it was true or most disks had gone back, which the backup and the log nodes were to judge.
An independent test put two disks back while the third member was only paused, and the rebuild that followed forked Raft's log. A second version dropped the pledges whenever the witnesses found the disks old.

**Why it was undone.** The witnesses hear of an entry up to a second late. If both disks go back to just before the third member's return, they can hold pledges that have been withdrawn, and lack entries that the third has helped to commit,
while no witness knows better. The two then go on without it, and the log forks. This was found by reading. The fault is far rarer than the wait, but it loses what was acknowledged, and the wait loses nothing.

**Not tried.** Every withdrawal could raise the pledge's epoch in the store, which no member's old disk can undo. A member could then not rejoin while the store is down.

**Tests.** `catalog_absent::the_others_restart_together_while_one_is_dead` is expected to fail. `old_pledges_on_old_disks_lose_no_database` guards against the first version's fault.
