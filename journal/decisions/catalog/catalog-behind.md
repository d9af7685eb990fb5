# Knowing that the catalog is behind

**Problem.** The restart gate sets a member's floor from what the others hold. With one member 3 s behind and the other two wiped, the floor was the stale
member's log. It won, and the commits in segments that it had never heard of were lost without a word.

**Where to check.** A new leader could compare its index with the witnesses'. But each election adds an entry, so the stale log grows towards the lost one, and
every fail-over would wait for a witness. In the gate nobody has voted yet, and a member learns there how many of the others have restarted.
Only a restart of a majority pays anything: one listing of the store, and one call to each log node.

**Witnesses don't suffice.** The backup is a second behind, and a log node one heartbeat. A wake and its first commit fit in either. Exact witnesses would
need the index on every message, or a witness's sync before each answer. So when a majority is known to be empty, no witness is asked, and the catalog is
rebuilt even if the survivor was the leader. Witnesses decide only whether disks are old, which the members can't know by themselves.

**The finding has to outlive its evidence.** Once an empty member has copied the stale log, nothing shows that it was ever empty. The gate already waits for an
answer from every member, so the question carries the finding, and each member syncs it before it answers.

**Refusing or recovering.** Refusing, and telling the operator to empty the folders and rebuild, throws away the survivor. Its table can be far newer than the
backup, if the store was refusing writes. So the leader backs its table up if that is newer, empties it through Raft, and runs the ordinary rebuild. Each step
can be repeated by the next leader. Emptying a table under a leader that had been serving needed one more rule: an answer leaves only if
the turn as leader that began it has not ended. Otherwise a late read could have told a log node that its databases were gone.

**False alarms.** Members answer at different moments, so a catalog that is being founded, or is moving on, can look behind. A finding needs two rounds in which the
longest log is the same.

**Result.** One member was 3 s behind and two were wiped, under 16 writers that kept waking and suspending. With a rebuild that took segments only from the backup,
two runs lost 2 of 374 commits and 7 of 370, and named them. With the rebuild that also reads the log nodes, two runs lost none of 367 and none of 381.

## Two holes that independent checks found

**The longest log proves nothing.** The first rule compared the witnesses with the longest log of all. A follower missed 60 ms, in which a database woke and committed, and the other two got disks that were
seconds old. The survivor was still ahead of every witness, so nothing was noticed, and a position was written twice in four tries of five. The right question is whether *some majority* lacks an entry that is known to be
committed, since every majority has a member that acknowledged it. The survivor's applied index is now a witness too. The price is a needless rebuild when the whole catalog restarts with one old disk and one member that lagged, which nobody could tell from the real thing.

**A rebuild started Raft's terms again.** One disk from before it then had other entries at the same terms and indexes. It passed the gate, was elected, and brought back its old table. We weighed a random id for each log, carried in
every Raft message, against putting the log's number in the top half of its terms. The second needs no new field, and Raft itself then rejects an old member that was only paused. The number comes from the store, so no clock is trusted.

That mend missed the rebuild that a catalog does in place, which keeps its history: a lost disk that came back had the higher term, and led with its old table. A starting member now also compares eras.
