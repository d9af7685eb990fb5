# Two members that restarted together beside a dead one stopped wakes

It was found by comparing the promises with the code. They excepted only a member that dies in the same few seconds as the others restart.

**It showed** as wakes that waited for an operator, however long ago the third member had died.

**Cause.** [Pledges](absent-members.md) were held only in memory, since a holder's old disk could bring back one that had been withdrawn.

**Fix.** Holders keep them on disk too. A withdrawn pledge does harm only if its maker's disk is old as well, so one from a disk counts only if every other member that answers has found it on its own.
Then it is true, or else most disks have gone back, which the backup and the log nodes judge as ever. If they find the disks old, the pledges are dropped and the members wait for the third. Terms leap, as when a member is given up. A member drops what it found as soon as its Raft starts,
unless that is what let it through, so an old disk's pledge can't lie in wait for a later fault.

A new process withdraws its predecessor's pledge, which would leave the other member at its gate with nothing to go by. So the first through pledges anew, with all that its round showed.

**A first version** let old disks go on to a rebuild. An independent test showed that this forks the log under a third member that is only paused.
By reading, that can still happen if both disks go back to just before the third's return, and no witness has heard of any entry since, which takes under a second.

**Cost.** A synced write whenever a pledge is taken or withdrawn.

**Tests.** `catalog_absent::the_others_restart_together_while_one_is_dead` and `old_pledges_on_old_disks_lose_no_database`.
