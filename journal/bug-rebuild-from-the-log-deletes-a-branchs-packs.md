# A rebuild that took a parent from the log deleted its branch's packs

An independent test of the latest fixes found it.

**How it showed.** A branch that the backup lacked gave `DAMAGED` for good, though the store had every object when the rebuild began. The report said that its ancestor had given up the pages.

**Cause.** Restarted log nodes offer records that they had trimmed. If those led from the parent's creation, the rebuild passed over its sound head for the log, which has more history, and asked nothing about branches.
The parent was replayed into new objects, and swept the old ones as strays. That was old for a parent whose row in the backup has no head, and [an earlier fix](bug-rebuild-takes-a-head-without-its-packs.md) extended it to one that only log nodes knew.
An older head with more history, not yet deleted, could be preferred in the same way.

**Fix.** Once the branches' heads have said which packs they use, their ancestors' heads are chosen again. A head that keeps those packs comes before one with more history, and is never passed over for the log alone.
A head that carries a damaged ledger counts as keeping them.

**Cost.** A rebuild reads those ancestors' heads twice.

**Left.** By the code, if no readable head of the ancestor has the packs, the branch is reported, but what is left of them can still be swept.

**Tests.** `catalog_recovery::branches`. Their first version passed without the fix: it wrote more, and in two wakes.
That of a row without a head passed without the fix in its one run too. The other three failed, as did the tester's script for that case, which now passes.
