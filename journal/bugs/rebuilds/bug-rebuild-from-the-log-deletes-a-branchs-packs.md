# A rebuild that took a parent from the log deleted its branch's packs

An independent test of the latest fixes found it.

**How it showed.** A branch that the backup lacked gave `DAMAGED` for good, though the store had every object when the rebuild began. The report said that its ancestor had given up the pages.

**Cause.** Restarted log nodes offer records that they had trimmed. If those led from the parent's creation, the rebuild passed over its sound head for the log, which has more history, and asked nothing about branches.
The parent was replayed into new objects, and swept the old ones as strays. That was old for a parent whose row in the backup has no head, and [an earlier fix](bug-rebuild-takes-a-head-without-its-packs.md) extended it to one that only log nodes knew.
An older head with more history, not yet deleted, could be preferred in the same way.

**First fix.** Heads that kept a branch's packs were preferred, and never passed over for the log. That [kept a head whose pack was lost](bug-rebuild-keeps-a-head-without-its-pack.md), and did nothing where no readable head had the packs.

**Fix.** The packs are [held whichever head is chosen](bug-rebuild-sweeps-packs-that-no-chosen-head-has.md).

**Tests.** `catalog_recovery::branches`. Their first version passed without a fix: it wrote more, and in two wakes.
That of a row without a head then still passed, so it now waits until the parent's earlier heads have been deleted, and until the parent has swept. It fails without a fix, as the other three did.
