# Two members that restart together beside a dead one stop wakes

Waiting stays the default. [A command and a timer](../../decisions/catalog/going-on-without-nodes.md) now end the wait, and the script and expected failure below have become ordinary tests.

It was found by comparing the promises with the code. They except only a member that dies in the same few seconds as the others restart.

**It shows** as wakes that wait for an operator, however long ago the third member died.

**Cause.** [Pledges](../../decisions/catalog/absent-members.md) are held only in memory, since a holder's old disk could bring back one that had been withdrawn.

**What was tried.** Holders kept them on disk too, and one from a disk counted only if every other member that answered had found its own. Then either it was true or most disks had gone back, which the backup and the log nodes were to judge.
An independent test put two disks back while the third member was only paused, and the rebuild that followed forked Raft's log. A second version dropped the pledges whenever the witnesses found the disks old.

**Why it was undone.** The witnesses hear of an entry up to a second late. If both disks go back to just before the third member's return, they can hold pledges that have been withdrawn, and lack entries that the third has helped to commit,
while no witness knows better. The two then go on without it, and the log forks. This was found by reading. The fault is far rarer than the wait, but it loses what was acknowledged, and the wait loses nothing.

**An epoch on the log nodes.** A pledge that outlives a power cut needs a withdrawal that outlives two old disks, so that must be recorded outside the members before the third is heard again.
A prototype added this to the second version. Each log node synced a counter for each member, and a pledge noted the counters. A withdrawal raised them on most log nodes, or else raised the epoch in the store.
A pledge from a disk counted only if half of the log nodes answered, and none had a higher counter.

It mended the bug, and passed the six other tests of `catalog_absent`. But it lost an acknowledged database in each of three runs of this history, on real processes with three log nodes:

1. `log-3` dies. Member C is paused, A and B pledge, and their disks are copied.
2. The store stops taking the catalog's writes. C resumes, so the pledges are withdrawn on `log-1` and `log-2`.
3. A database is created, and acknowledged.
4. The members and both of those log nodes die. The store takes writes again. `log-3` returns, `log-2` returns empty, and A and B return on the copies.
5. Most log nodes answer, and know of no withdrawal. A and B go on without C, and the database isn't listed.
6. C and `log-1` return. The database stays lost, and C panics on an assertion in openraft.

If `log-2` keeps its disk, the prototype waits for C and loses nothing. Without the prototype, A and B wait in the history above too, and the database is there once C is back.
That history takes many faults, but waiting survives it, so the prototype was dropped.

A search of a small model, of the quorums alone and up to seven log nodes, found two more ways to miss a withdrawal. Neither was run on processes, and neither needs a log disk to fail:

- The gate takes its list of log nodes from the disks that may be old. Pledge with four, add a fifth, withdraw on 1, 2 and 5, and then ask 3 and 4.
- Naming the log nodes in the pledge mends that, but a new process doesn't know its predecessor's pledge. On an old disk that lists three, it withdraws on 1 and 2, and the pledge named four.

**Is a safe fix left?** Perhaps, but each that we see adds another wait. None of these was built:

- Always raise the epoch in the store. No member could then rejoin or restart while the store is down. So a store outage and two restarts in turn would stop the catalog, where today they don't.
- Raise it if the store answers, and otherwise go by the holders. That leaves the fork in an outage.
- Name the log nodes in the pledge, and withdraw on *all* of them or in the store. The model found no fault in that, with a changing fleet and one log disk that forgets.
  But a new process must learn the names from a member that hasn't restarted, or else wait for the store, and the model left that part out. No member could rejoin while the store and one of those log nodes are down.
  It needs two stored formats, and tests of its own for each of the histories above.

**Tests.** `catalog_absent::the_others_restart_together_while_one_is_dead` is expected to fail. `old_pledges_on_old_disks_lose_no_database` guards against the first version's fault.
