# A rebuild pinned nothing for a branch whose head, or whose ancestor's, was unreadable

It was suspected from the code, and tests then showed it.

**It showed** when the backup lacked a branch, and the store had lost or damaged a head at the time of the rebuild. The report named the database. The operator put the head back, and the branch still gave
`DAMAGED`, for good, because its ancestor had deleted its packs.

**Cause.** Only a branch's head says whose packs it uses, so one with no readable head got no pins. And a pin needs a row at each end. An ancestor with no readable head got no row, and when a second rebuild gave it one,
the branch was in the backup and wasn't looked at again.

**Fix.** A database that the backup lacks and that has no readable head pins every older database with `Pin::UNPLACED`. Once its head is there, a page server gives back the pins that it doesn't need, and erasing it gives back all.
Only older ones are pinned, since two databases that pinned each other could never be erased. An id with no row gets one if it has a damaged object or if a branch uses its packs. That row names a head that doesn't exist,
so it gives `DAMAGED` until a rebuild finds the real one.

The first tests passed without the fix: their rewrite was too small to replace the parent's pack. The first such row had no pages, and a test found it served as an empty database.

**Cost.** While such a database stays, older ones keep every object from before the rebuild, even if they are erased. Giving back its pins is one command that edits every older row, and its time on a large catalog wasn't measured.
An ancestor that was erased after the backup is listed as an unreadable `recovered-ID`.

**A second attempt** used every other trace that a branch leaves. An id with no row and no head is now treated in the same way if the log shows commits of it, or if [the backup has it beyond a gap](bug-gap-drops-a-headless-branch.md).

**Why no fix is left for a branch with no trace.** Take two histories. In one, the parent never had a branch. In the other it had, but every catalog disk is lost, the store has lost both the piece of the backup that acknowledged the branch and the branch's head,
and no node has its row or a record of it. The store and all disks hold the same in both. In the first, the parent's erased and expired objects must go, as promised. So they go in the second.
A further object for each branch, in its parent's folder say, would be a third one for the store to lose, and leave the same two histories.
[The log nodes' notes of trims](bug-rebuild-misses-a-lost-head-that-the-backup-lacks.md) don't help: an unwritten branch has none, and one of an id with no row may be an erased database's.
Log nodes could be told how far the backup reaches, and so show that it has lost its end, but not what was in it. That would give a warning and keep no pack, and wasn't built.

**Still open.**

- That branch.
- A missing head of an id with no row and no record, beside packs of its own, looks like any unfinished import or copy. It pins nothing, and the report names its folder. A row for it would take the place of the one that the import is about to make.
- One rebuild makes at most a million such pins, since it holds them in memory. It reports the databases that get none.

**Tests.** `catalog_recovery::unreadable_heads`. `a_branch_that_has_left_no_trace_keeps_its_packs` is expected to fail.

**Since.** What was open above is closed by [a rebuild that fails closed](../../decisions/catalog/rebuild-fails-closed.md), and no test of it is expected to fail any more.
