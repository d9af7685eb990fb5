# Two members that restart together beside a dead one stop wakes (open)

It was found by comparing the promises with the code. They except only a member that dies in the same few seconds as the others restart.

**It shows** as wakes that wait for an operator, however long ago the third member died.

**Cause.** [Pledges](absent-members.md) are held only in memory, since a holder's old disk could bring back one that had been withdrawn.

**What was tried.** Holders kept them on disk too, and one from a disk counted only if every other member that answered had found its own. Then either it was true or most disks had gone back, which the backup and the log nodes were to judge.
An independent test put two disks back while the third member was only paused, and the rebuild that followed forked Raft's log. A second version dropped the pledges whenever the witnesses found the disks old.

**Why it was undone.** The witnesses hear of an entry up to a second late. If both disks go back to just before the third member's return, they can hold pledges that have been withdrawn, and lack entries that the third has helped to commit,
while no witness knows better. The two then go on without it, and the log forks. This was found by reading. The fault is far rarer than the wait, but it loses what was acknowledged, and the wait loses nothing.

**Is a safe fix left?** A pledge that outlives a power cut needs a withdrawal that outlives two old disks, so that must be recorded outside the members before the third is heard again. These were reasoned through, and not built:

- Always raise the epoch in the store. That is safe, but no member could rejoin while the store is down. Nor could one restart then, since a new process doesn't know what it once pledged. So a store outage and two restarts in turn would stop the catalog, where today they don't.
- Raise it if the store answers, and otherwise go by the holders. That leaves the same fork in an outage.
- Record the epoch on most log nodes, of which half must answer after such a restart anyway. That is safe only if the half that answers includes one that remembers, and the gate as it is doesn't ensure that:
  - One log disk may be lost, and the gate counts an emptied node's "nothing" as an answer. Let an epoch be raised on A and B while the store and C are down. Empty B, and let A be down. B and C are over half, and know of no withdrawal.
  - The gate takes its list of log nodes from the very disks that may be old. Most of a later list needn't overlap half of that one.

So the first trades this wait for another, and the others trade it for a loss, behind more faults. To be safe, the third needs a log node to give no answer after a start until it has learned the epoch from a live catalog, or from enough of the others.
But after a power cut every log node has just started, so all of them would have to answer, or their disks be trusted. And the pledge would have to name its own log nodes, and be withdrawn before any of those leaves.
That is a quorum protocol of its own, with a stored format. It hasn't been built.

**Tests.** `catalog_absent::the_others_restart_together_while_one_is_dead` is expected to fail. `old_pledges_on_old_disks_lose_no_database` guards against the first version's fault.
