# After a rebuild, putting a damaged ledger back deleted a branch's packs

An independent test of [the fix for damaged ledgers](../storage/bug-damaged-ledger-stops-its-uploads.md) found it, and it came in with that fix.

**It showed** when a parent carried a damaged ledger, and the catalog was rebuilt from a backup that lacked its branch. Once the object was put back, the parent deleted the branch's packs and its own older history.

**Cause.** The rebuild took the legible part of the ledger for the whole. It raised the floor to the damage, and pinned that floor for a branch whose packs it couldn't find.

**Fix.** Such a head keeps the floor that it is given, and the rebuild reports the damage. A branch that can't be placed gets a pin at the highest position that there is, which [holds every object from before the rebuild](../rebuilds/bug-rebuild-sweeps-packs-that-no-chosen-head-has.md).

**Cost.** Those objects stay for as long as the branch uses its parent.

**Test.** `catalog_recovery::heads::a_branch_keeps_the_packs_that_a_damaged_ledger_hid_from_a_rebuild`.
