# Three waits after a power cut that stay

Each makes a cluster wait for nodes that may be dead, until an operator runs `nodes go-on`. For each there is a second history, within the promises, in which those nodes are only slow and have an acknowledged change of which the rest show nothing.
A rule that goes on unaided in the first history does so in the second.

| the cluster waits for | the second history | checked by |
| --- | --- | --- |
| [one log node of a database](../../bugs/open/bug-take-over-waits-for-a-dead-log-node.md) | a commit is on that node, and on one whose disk has gone back with its witnesses' | `needed_waits`: waiting keeps the row, and going on finds no trace of it |
| [two log machines](../catalog/catalog-fence.md) | a wake and its commit are on those two, and two catalog disks have gone back | the same |
| [one catalog member of three](../../bugs/open/bug-restart-of-two-members-beside-a-dead-one-stops-wakes.md) | it came back and helped to commit, and the others' disks have gone back to before that | the same, with a wake that only it knows of. Three fixes were built, and each could fork the log |

Each wait has a scene in `power_cuts` that is expected to fail. So has the loss by `go-on` in the first history: `going_on_keeps_a_commit_whose_receipt_is_out_of_reach`.

## Does the fence end the third?

It finds a forgotten wake by its segment, but passes over one silent log machine. So a commit on that machine and on an old disk is hidden from it. Only the silent member's row makes the take-over wait for that machine, and the scene keeps the commit so.

## Do receipts end the first?

[Three disks](third-witness.md) now know of each answered commit. So a take-over could go on without one member if the other two answered, and no witness had a later receipt. That fails in three ways.

- A witness often shares its disk with a log node, so one snapshot takes back both. The promises allow that one old disk.
- They also let computes and page servers lose their disks at any time, and nothing stamps those. So the lack of a receipt proves nothing.
- The dead machine may have had the witness too, as it does wherever each machine runs every role.

Stamps on witnesses' disks would lag, as the log's do. So receipts can make a take-over wait longer, and never less.

## Could the second pass over nodes that the table lists as dead?

Their return may be among what the catalog has forgotten. A wake's `Switch` could also be noted outside the catalog before its first commit. But the store would then be needed for every wake, and notes on log nodes can lie on the same two machines.
Notes on most log machines would do, for a sync on each at every wake, and would still leave the wait in a fleet of four. That was not built.
