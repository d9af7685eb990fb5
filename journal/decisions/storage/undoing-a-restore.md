# A restore can be undone, whatever its free pages hold

**Problem.** A table was dropped, and the store then flipped a bit in one of its blocks. The database was still sound. A restore to before the drop succeeded, and a read of the table stopped the database. The restore that would have undone it was refused, so the later rows were out of reach.

**Cause.** A snapshot goes on listing the blocks of free pages, and the restore's rehearsal took "listed" for "in use". That was wrong both ways:

- The first restore skipped the block, because the present state listed it too.
- The undo read the block, because its object was suspected by then, and was refused for it, though its target had no row there.

A second route needs no suspect. A restore goes to before the table was made. The undo then brings back the block of free pages, and was refused for it.

## Options

| option | outcome |
| --- | --- |
| Never refuse a stopped database's restore for a block that its present state lists | Not enough. The first restore still stops a sound database, and the second route stays open. |
| Read all of the target | Not built. Every restore would take as long as an export. |
| Never refuse a restore to a position that a restore has left | Built as a second rule. By itself it lets the first restore stop a sound database. Nor is it complete, since the history doesn't mark a restore once that has its checkpoint. |
| Judge each block by the pages that are in use | Chosen. |

## The rule

`layer-writer/src/returning.rs` walks a state's free list, and counts the free pages of each group by the directory.

| the present state | the rehearsal |
| --- | --- |
| uses all of the block's group, unchanged | skips it. The restore makes nothing worse |
| uses some of it, and its object is suspected | skips it. The database is stopped for that object already |
| anything else | reads it. Damage refuses the restore, unless all of the group is free at the target |

The first scenes of this rule failed, because the free list's own page lay in the garbled block, as it often does after a drop. The free pages that can't be learned then count for that page's group.

A refusal for a block that is wholly free in the present state notes no suspect, since that would stop the database that the refusal has just protected.
The rehearsal no longer asks for each of the target's packs: it reads from every pack that returns with rows, and the others are no worse than before.
If only an excused block keeps the restore's checkpoint from being made, the restore goes up as a pointer, as it does after any late damage.

**Cost.** A restore reads the present free list, a page for each thousand free ones, and the blocks of the groups that have free or lately changed pages. So undoing the drop of a table now reads that table once. The target's free list is read only after damage has been met.

## An undo is known by a recorded fact

On real processes, a lost pack that also had live pages still barred the undo of a restore that had left it behind. So no damage to a state refuses a restore to it, if the next commit is a restore.

| how that is known | outcome |
| --- | --- |
| a fall in the snapshot's count of images | Built first, and removed. The count doesn't fall after updates in place, so four real cases of four were refused. It also needed the target's records, so it couldn't undo onto damaged ones |
| any commit that has no record | On paper. A large transaction has none either, so a restore to before a large `DELETE` would go unchecked |
| a list in the catalog's row | On paper. A suite that restores after each test makes it unbounded, and a rebuild can lose it |
| a flag in the ledger | On paper. It takes a new format, and so would begin only at `finalize` |
| the restore's pointer, at the end of the epoch that it closes | Chosen. 0.3.0 already writes and reads that pointer when damage delays a checkpoint, so no format changes |

**Invariants.** Each restore is either a span in the page server's memory, or a pointer in the epoch that holds the position before it. The pointer is recognised by its pieces' lengths in the ledger, so no lost object hides it, and sweeps read nothing more. The entry before it gives the undo's page count, so the target's records needn't be readable. Reads at the restore's own position use the next epoch, and a pin there doesn't hold the discarded one.

A fail-over replays the span or finds the pointer. A later restore, an erasure and expiry treat it like any records. Tokens play no part. It costs about 60 bytes of a head and two entries of the ledger.

**Left.** A damaged ledger hides the target's epoch and the pointer alike, and nothing else lists the history. That is a stated limit. A restore whose checkpoint 0.3.0 made has no pointer, so its undo is judged like any restore.

## A lost pack no longer refused a restore

The guess below was right: the pack had the directory's sheets too, so no free page was counted, and the present state seemed to use every block. The rule for undos had no part in it. A block's use now counts as unknown if damage hides page 1, a part of the free list or a sheet that is needed, and such a block is read.

## Commits were refused for 10 s after a `VACUUM`

A `VACUUM` can skip earlier commits only once they can go up with the records, so the undo before it needs its pointer logged. That happened only during the pause after a failed checkpoint. The `VACUUM` ended that pause, the next attempt failed on the undo again, and its doubled pause was served in full. An attempt that was already under way could do the same.
Now the pointer is logged first, and a failure that a fresh start has overtaken causes no pause. On real processes the first commit then took 0.8 to 1.8 s in nine runs, where three runs before had been refused for 5.8 to 10 s. The two changes were not measured apart.

## Remnants held garbled bytes

The tier keeps bytes unchecked, and all that it had of a damaged object was saved. A saved range is never saved again. So one tier's garbled copy kept out the sound copy in another tier, or in memory.
A piece is now saved only if its seal holds. Of a pack nothing else is saved. Of a head, so are the bytes that no whole piece covers, since its root has no seal and a wake fetches its snapshot in parts.
Remnants that an earlier release has saved are not checked again.

**Tests.** The scenes in `homes::garbled_packs`, and `a_garbled_copy_in_one_tier_does_not_keep_a_sound_one_from_being_saved`.

## The second reading

Sixteen cases ran on real processes, with the page servers and computes restarted before each restore: a flipped bit or a lost object, in a dropped table, its first rows, deleted rows or rows updated in place, each in a database and in a branch. Every answer was compared with the rows at its position. None was wrong, and no acknowledged row was missing. Three faults showed, whose fixes are above:

- **A lost pack no longer refuses a restore that brings its rows back,** as it did in 0.3.0. The likely cause, from reading alone, is that the pack has the directory's sheets too. `uses` then counts no free page, so the present state seems to use every block. The undo works, and needs a `VACUUM`. In 0.3.0 the refusal stopped the database as well.
- **The undo is refused after updates in place,** in four cases of four, so this gap is no rare one.
- **Commits gave `DAMAGED` for 9.6 to 10.8 s after the `VACUUM`,** in three cases of three.

**Changed tests.** `nor_one_whose_damage_nobody_has_found` is stricter, since it no longer expects a panic and also commits afterwards. The shared scene now requires that the row was found. The eviction that was added to `so_can_one_that_leaves_a_garbled_block_of_free_pages_behind` keeps the damage out of the target's own records, which is a stated limit.

## A second reading of the pointer's pin

A pin at a restore's position no longer held the epoch that its pointer ends, since the next epoch has that position. That fails in one case. If damage keeps the restore from its checkpoint, and a large `VACUUM` follows at once, the next epoch starts after the restore. The closed epoch is then the only one with that position, and it expired under a pin, such as an export's. Now the pointer frees an epoch only if the next one has its position. This was found by reading, and is shown by a test of the ledger alone.

Such a position also needs its target's epoch, which a pin at the restore has never held once the restore's span is gone. Whether a read can then fail within the window was not tried.

| deleted script | its replacement |
| --- | --- |
| an undo after updates in place | stricter: three restores in a row, cold caches, and a refusal for the position before |
| a dropped table's lost pack | stricter: it requires the refusal. The script's control is the first step of the next scene |
| commits after an undo and a `VACUUM` | stricter: the first `VACUUM` must succeed too. The pack is lost after the first restore, since that would now be refused |
| a replica's added column | it requires a refusal that leaves the file as it was, where the script asked for equal values, which no replica can give. It uses the tests' own client in place of libSQL's, and only the default `0.00`; `1.0` is tried on a new replica alone |

## A third reading of that pin

The fix only makes a pin hold more, so it can lose nothing. [On real processes](../../measurements/the-leader-and-its-terms-tested.md), every branch that was made at an undo's position had the right rows. Those runs don't show that the mended case was reached, so the ledger's test is still its only proof.
They did show that the first `VACUUM` after an undo can give `DAMAGED`, if nothing has yet found the garbled free pages. The next one succeeds.
