# A restore takes a damaged block that it shares (open in part)

An independent tester found it. A table was dropped, and the store then garbled its block. A restore to before the drop succeeded. The table gave `DAMAGED`, and commits stopped.

**Cause.** A restore reads only the blocks that the present snapshot lacks. The present one still listed this block, for its free pages.

**Fix.** It also reads the shared blocks of any object that is suspected. That costs nothing without known damage.

**The attempt at the rest.** With the shortcut taken out, a restore refused damage that nobody had found too. It wasn't kept. Every restore would then read the whole database, and one ends when its caller leaves. So a proxy's time-out would bar even a small undo in a large database. Reading just the blocks of free pages needs a walk of the free list, which the layers know nothing of.

**Tests.** The scene `a_restore_takes_no_block_of_free_pages_that_is_known_to_be_damaged`. `nor_one_whose_damage_nobody_has_found` is expected to fail.
