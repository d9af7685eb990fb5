# A recovery's options act once

`--take-over-store` and `--rebuild-without` give up silent nodes, and [both did so again](../../bugs/rebuilds/bug-a-recoverys-options-act-again.md) if they were left in.

| option considered | why not |
| --- | --- |
| refuse to start with a used option | a supervisor's next restart would take the catalog down |
| record the use in the member's folder | the next recovery begins with the loss of that folder |
| have `--take-over-store` name the backup | the drill would need a look into the bucket first, and every runbook would change |
| spend `--take-over-store` in the store | a drill on a copy of a bucket that was once recovered would not start |

These were reasoned about, and not built.

**`--take-over-store` goes by evidence.** It gives the old fleet up only once new log nodes have called from three machines, and no log node, compute or page server has called from a disk that the backup knows. A recovery from the bucket alone looks like that, and can't serve any sooner. Late nodes don't, even if all of them are late. The same evidence lets the rebuild retire the old nodes.

**`--rebuild-without` is spent in the store.** No evidence tells a lost node from a late one here. So each member that has seen the catalog serve writes an empty object for each name, and later starts pass over those names. `NAME@2` is a new word for the same node, and the waiting rebuild prints the next free one.

**Why it is safe.** Both rules only take away cases in which a node is given up. The one addition is the retirement, which the operator's word covers, and a retired disk is still read if it answers.

**Left.** A left-in `--take-over-store` still gives up late nodes if three log machines have new disks and no old disk has called within 2 s. It also still lets copies of the disks onto the bucket. An old copy of the bucket lacks the later spent names.

**Cost.** `--rebuild-without` counts only once the store has answered one listing.
