# A rebuild swept packs that no chosen head had

An independent test of the rebuild found it. A branch that the backup lacked gave `DAMAGED` for good, even after the bad object was put back. 73f3dc6 has it too.

| it took | the branch's packs went |
| --- | --- |
| the parent's only head has a damaged ledger, and the backup has no head | at the parent's next write |
| an intact older head outranks the damaged one that has the packs | within seconds |
| the parent's head has a damaged ledger, and the backup has that head | when the parent's history expired |
| the branch's own head has a damaged ledger (seen in the code, and then in a test) | as soon as the parent had no use for them |

**Cause.** A pin held packs only through a position in the ancestor's history. Where the chosen head had no position that used them, nothing held them.
Two earlier fixes had each mended one way to get there: [a pin for all of a carried ledger](../deletion/bug-mended-ledger-deletes-a-branchs-packs.md), and [a preference for heads that have the packs](bug-rebuild-from-the-log-deletes-a-branchs-packs.md).

**Fix.** One rule replaces both. The rebuild pins a position only if it has read that position's snapshot and found all the packs there. Otherwise the pin is `Pin::UNPLACED`, and while an ancestor has one, its
page server deletes no object from before the rebuild, as garbage or as a stray. The rebuild has raised the generation into a new lineage, so an object's key tells which those are.
History expires and later objects go as usual. When the last such pin goes, the next visit sweeps the rest.

A branch whose head is no candidate now has its ancestors pinned too, from that head's snapshot. The report says that a branch may lack pages only if the store lacks a pack, or the ancestor has no row.

**Rejected.** Keeping just the packs in the branch's loan would hold less, but a branch with a damaged ledger never states its loan.

**Cost.** Such an ancestor keeps all that it stored at the rebuild for as long as the branch uses it, and the part that its head doesn't list counts against no quota. A visit reads the pins twice.

**Not covered.** If no head of a branch can be opened at all, nothing says who its ancestors are. The report names it.

**Tests.** `catalog_recovery::branches`, which also checks that the space comes back. The four with a damaged head failed without the fix: three with `DAMAGED`, and that of the recorded head because its parent
[never came to rest](../storage/bug-carried-ledger-keeps-an-idle-database-busy.md). The tester's script showed the loss in that case, and now passes in all three of its own.
