# A rebuild fails closed

**Problem.** A rebuild trusted its backup unless a witness objected, so each fact that an old copy of the bucket could lose needed a witness of its own. Eight lines of known issues were left: revived tokens, undone deletions, a branch whose pages were deleted, and page servers and replicas that went on from memory.

**Rules.**

1. The backup is *proven* if it has no gap, the [notes](one-kind-of-note.md) of all log machines but one were read, and none is later. Such a rebuild needs nobody.
2. Any other suspends earlier tokens and deletes no earlier object, until an operator accepts its report.
3. No compute or page server outlives its era.
4. A rebuild that has doubts or findings waits out the replicas' lease.

**Holding objects.** One flag was the plan. But page servers would have to read it before each of four kinds of deletion, and its end would have to make due every database that had skipped one. A pin that holds all objects from before a rebuild already did both, and already spares a team's quota. So the hold is one such pin on each database. The *blind pins* that it replaces were one for each pair of a headless database and an older one, and gave up at a million.

A database that may be a branch, and whose head is unreadable, is an *orphan*. Blind pins were narrowed by its page server once the head was back. The hold can't be, so `--allow-deletion` is refused until a second rebuild has read the head, or the orphan is erased.

**Suspending tokens.** A flag would have to reach gateways' caches, replicas, and primaries that check tokens while the catalog is silent. Epochs already do. So a suspension raises each epoch to the era's first and remembers the old one, and keeping the tokens puts that back. A revocation meanwhile goes one higher, and so stays. Only a primary's memory of its team's epoch assumed that epochs never fall.

The hold has no state but those pins and keys. So a second rebuild finds it in the backup, and an acceptance that is cut short can be repeated.

**Ending an era.** The plan had the rebuild tell nodes to restart. Before the table is loaded, a leader's death would lose the page servers' rows for the next attempt. Afterwards, there is a moment in which old processes get work. Instead the rebuilt table has every compute and page server dead and no page server assigned, and the leader doesn't count a heartbeat from an earlier era as ready. The answer makes the process `exec` itself, so it needs no supervisor.

**The lease.** Waiting 10 s in every rebuild would lengthen each outage in which a restarted catalog rebuilds itself. If nothing is lost or suspended, an old replica is no staler than after a take-over, so only the other rebuilds wait.

## What testing found

- **The manual's second rebuild undid part of the hold.** It says to put lost objects back and rebuild again. That rebuild's backup is proven, so the databases that it found got no pin, and its report gave only its own backup's end, from which an operator would repeat no deletion. A rebuild now renews a hold that it finds, and carries the earliest doubted end along.
- **`--revoke-tokens` could succeed and revoke nothing,** after `--keep-tokens` or a proven rebuild. Revoking for real would have to reach every primary, so the report records the choice, and the other is refused. It also counts as a revocation in the notes.
- **A 0.2.0 log node passed for a witness.** Its converted notes said that no change had been acknowledged, and a deleted database's token worked after a rebuild from an old bucket. They now lack that mark until a leader gives it.
- **A note waited 4 s for a silent zone,** if two of the three machines asked were in it. Another is now asked every 200 ms, and such calls took at most 0.4 s on a loaded machine.

A rebuild straight after `accept-loss`, from a backup without it, kept every later commit in five schedules. So that call still doesn't wait for the backup.

## What can't be done

- **Naming what the store forgot.** Two histories that differ only in objects and pieces which the copy lacks leave the same bucket. Notes of fixed size show that something is missing, but can't say what, for any length of history. So the report says where the backup ends.
- **Judging an acceptance.** For the same reason, nothing can tell whether `--keep-tokens` revives a deleted database's token, or whether `--allow-deletion` takes the pages of a branch that left no trace.
- **Stopping a request that is on its way.** A deletion that a page server is already retrying lands on whatever the bucket holds by then. No check before the request helps, and an epoch in the store goes back with the copy. A new bucket is out of its reach, so the manual says to restore into one.

## Checks

`--episodes old-bucket` puts a copy back under running nodes. 30 seeds of it passed, with mixed faults before. Each rule was taken out in turn, and the first seed failed:

| taken out | what failed |
| --- | --- |
| the note before an acknowledgement | a scene: a deletion is undone unnoticed after a power cut |
| notes in heartbeats | a scene: tokens can be kept, after every log disk was replaced |
| the comparison with the notes, or the suspension | the episode: a deleted database's token works |
| the count of unread machines | a scene: no hold after two log disks are emptied |
| the hold on objects | the episode: an object of the copy is deleted |
| the restart | the episode: a database whose head is lost takes a commit |
| the wait for leases | a scene: a cut-off replica takes a suspended token |

The hold made several older tests empty, since they check that a rebuild's own pins keep a branch's packs, and nothing was deleted any more. They now allow deletion first.

One scene showed that a rebuild with several log disks unread still waited for an operator to restart the computes. It now asks them to.

## An erasure that outlived its catalog

Once erasures began with a pause of 2 s, the episode found an object deleted during a hold, in two seeds of five. A page server had been given the erasure by the lost catalog.
It then asked the rebuilt one whether the deletion was backed up, in the moment before it restarted, and was told yes. It now also requires the row to have the generation under which it was asked.
