# One doubtful wake stops the whole catalog

[The journal](bug-one-roll-over-stops-the-catalog.md) had it first, as what marked rows left.

**How it showed.** The catalog restarted during a wake, and two log machines were silent. No database could wake, and `nodes go-on` was refused.

**Cause.** An idle row couldn't be marked. Branches, exports, renames and sweeps all take its position for the database's last, and each would have needed its own refusal.

**Fix.** The mark also gives the row the wake's term, an owner that doesn't exist, and an empty open segment. It is then the row of a take-over that waits, which all of those already respect. If the doubtful segments turn out empty, the owner and the segment go with the mark. If one has a record, the catalog has forgotten the wake, and is rebuilt as before.

**Why it is safe.** The fence goes by the same evidence as before, only later. The doubtful segments have the row's term and the row has an owner, so log nodes keep their records. The wake's own `Switch` names the term before, and is refused. Lifting the mark leaves what [`EndWake`](bug-dead-wake-stops-the-catalog.md) does.
The made-up segment seats silent nodes first, so a rebuild that keeps it has a take-over miss them.

A move's heir opens such a segment while the row still has its owner. That row keeps its term and segment, and only its owner is replaced. An ordinary take-over follows the mark, which is safe whether or not the old owner has stopped.

**Left.** The whole catalog still waits if a segment is two terms past its row. It has then surely forgotten commands.

**Cost.** The database shows as waking while it waits. The mark needs version 8.

**Tests.** The scenes in `doubtful_wakes`, each of which finds the whole catalog waiting without the fix. So does `a_row_whose_owner_may_have_an_heir_waits_alone`.
