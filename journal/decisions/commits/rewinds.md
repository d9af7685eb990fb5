# A position names one state: rewinds, holes and accepted losses

**The problem.** A take-over on two bad disks gives positions out again, and nothing that remembered positions was told. [Followers mixed two histories](../../bugs/log/bug-followers-mix-two-histories.md).
[A hole in a closed segment](../../bugs/log/bug-live-writer-commits-over-a-hole.md) stopped a database for good, with no report. [A take-over with no head and no last record](../../bugs/log/bug-take-over-without-a-head-never-ends.md) never ended. Expected failures showed each.

## Rewinds

Earlier fixes tried to find out whether commits were lost, which the row can't show. They needn't: every take-over with fewer than two trusted answers now begins a new history.
An exhaustive model of that rule (three positions, two take-overs, 200,684 states) finds no mix. It finds one in each of these:

| naive version | what goes wrong |
| --- | --- |
| rewind only if a loss is known | all of the below |
| a hash chain in the records | a head of lost commits is still recorded, and the primary gets lost pages |
| the catalog doesn't compare the end with the head | the head is of another history |
| reads don't name their history | the primary gets lost pages |

**A term, not a count.** The model counts rewinds. A rebuilt catalog could give a count out twice, so the row records the rewind's term, which a rebuild leaps past.
A history is named by the later of that term and the lineage's first, so one comparison covers rebuilds too. It replaced the cache's key of lineages, and the eviction after a failed audit.

**What the model missed.** A rewind makes the page server drop records that it hasn't uploaded. Those may be the last copy of a commit *below* the take-over's end: in a closed segment, or under a commit point that a lagging member had heard.
So a blind take-over waits for an upload whenever the page server is past what the log is known to hold, and not only past the end. A closed segment counts as held if two members, or one further copy, are still the processes that took it.
The repair makes such a copy, so the wait ends even while the store is down. Letting the page server keep its records across a rewind would spare that wait, but its chores can be cut off anywhere only because their state is dropped.

The model also has no rebuild, which looks for heads that were stored and never recorded. It would take a fenced one for the newest, so the row keeps the rewind's generation too.

**A refused `Switch` ends the writer.** Going back to the seal would need the recovery's state kept through the opening of a segment. The next take-over is the same work, and this needs two bad disks and a race.

**Cost.** Nothing on a wake or a commit. After a blind take-over the page server loads the database again, and replicas restart. Such a row keeps about 8 more bytes.

## Holes

The first plan had the leader audit a segment whose repair had failed. But no repair runs if the holders are alive and all their frames have rotted, and the leader can't see whether the page server has the record.
The follower knows both, so it searches, and the log's simulator checks that it never stops a database beside one bad disk. The command names the row's version, which stands for reading the row again afterwards.

The mark doesn't drop the owner itself, since only a seal stops a writer. The leader has the database suspended, as for one in the trash. A take-over that can't learn its page count suspends with none.
So the mark lasts until *everything* is uploaded, when the head gives the count, and not only until the hole is filled.

**In the trash.** A hole kept its holders unhealthy until its deleted database was erased, which held up every restart that waits for health. To accept the loss at the deletion would drop commits that a returning disk and an undelete can still save.
So the segment stays, and only stops counting. A log node can't see the trash, so it leaves a marked hole to the leader, which counts it against every holder while the database is live. The row's other segments count as ever.

## Accepting a loss

The first plan was a take-over that ends before the hole. That would reopen closed segments, and need a page count at a position that only the log has.
Instead the page server uploads all that comes before the hole, and one command rewinds the idle row to its head. It needs the store, without which the database has worse troubles.

For two changed disks the operator's word is kept in the row, for that one segment, so that it outlives the compute and can't excuse a later loss.

Commits that were made on top of a hole go with it. Their records are differences from the lost pages, so they can't be kept.

**The mark is no proof.** It outlasts a disk's return until everything is uploaded. The call first took a flush's `DAMAGED` for a fresh answer, but the page server gave that from the mark.
So `accept-loss`, run just after a disk was put back, dropped ten commits that the disk had. The page server now searches again for each call, and waits for silent holders.
A take-over had the same fault: once its disks were forsaken, it went by the answers that it had collected from their replacements. It now seals again.

The search also passed over a dead node if the disk that the segment names was retired. But a repair may have put a copy on that node's new disk, and `accept-loss` then dropped ten commits that it had. Only the present disk counts now.

## A backup that is older than a rewind

The row's rewind fences nothing if the rebuild has an older row. With a stalled backup, restarted page servers and a returned disk, a rebuild took the longest run of commits: the lost ones.
It dropped the later commits, or put one history on the other, and reported nothing.

| option | why not, or why |
| --- | --- |
| a rewind waits for the backup | after a power cut, every take-over would wait for the store |
| only an accepted loss waits for the backup | blind take-overs stay open, and an old bucket takes it back anyway |
| the rebuild finds the fork by terms | chosen: terms never fall along a log, so a later term's commit at or below an earlier one's shows the rewind |

Log nodes listed only their last records, which put the fork too late and still mixed. They now list the first of each term too. A record counts only if it is committed or on two nodes, since a forgetful catalog gives terms out again.
A head whose last record has expired showed no term, so it gave no such evidence. With `history_ms` at 0, a scene then got ten lost rows back on top of the later history, and another got `SQLITE_CORRUPT`.
Times can't stand in for the term: a head's time never goes back, but a record's own can, so a good record may be older than the head before it. So a head now stores its last term, in version 3.
That also covers a head that ends in a restore or a large transaction, which never had a record to show.

Further scenes then found two more mixes. A large transaction or a restore as the last commit, a branch and a copy all held.

| scene | what went wrong | now |
| --- | --- | --- |
| two rebuilds in a row, beside a head of the lost commits | The first reports those as lost, so the second looks for them again. It asked only the heads past the row's for their terms, and the later history's was now the row's own. The database was left unreadable | the row's head counts as evidence too |
| a log node has missed the last trim | Its later commits began at position 7, and their first three were trimmed, so the fork seemed to be at 7 and not at 4. The rebuild prefers the oldest head from which the log leads to the end, and replayed three lost commits in their place, with no error | if the last term is news to the row, no earlier term's records are replayed from below the last trim. To replay nothing from there was tried first, and lost a database whose packs were gone and whose log was whole |

A rebuild also used to cut a stopped database's log at its hole. It reported that, but nobody had accepted it, and the disk's return no longer helped.

## What a power cut costs

Seconds from the restart of every log node, compute, page server and catalog member to each database's first read. One run each, in debug builds on a loaded machine.

| awake databases | store | before rewinds: median, worst | with them |
| --- | --- | --- | --- |
| 1,000 | 0.5 to 2 s a call | 6.8, 8.5 | 7.7, 9.6 |
| 300, each with a closed segment | the same | 6.6, 7.7 | 5.8, 7.3 |
| 60, each with two | refuses uploads | 3.2, 3.5 | 3.1, 3.3 |

**Tests.** The scenes in `two_histories`, `forgotten_rewinds`, `expired_rewinds` and `holes`, the catalog's `rewinds::*`, and the teeth named "Rewinds" and "Holes".
