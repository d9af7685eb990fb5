# A rebuild sweeps packs that no chosen head has (open)

Found by an independent test of the rebuild. A branch that the backup lacks gives `DAMAGED` for good, even after the bad object is put back. 73f3dc6 has it too.

| case | it takes | the branch's packs go |
| --- | --- | --- |
| `only` | the parent's only head has a damaged ledger, and the backup has no head | at the parent's next write |
| `older` | an intact older head outranks the damaged one that has the packs | within seconds |
| `recorded` | as `only`, but the backup has that head | when the parent's history expires |

**Cause.** `pin_packs` finds no position of the chosen head that uses the packs, so no pin holds them.

**What was tried.** Nothing yet. `Pin::STRAYS` lasts only until the next upload, and doesn't stop expiry. The ancestor needs a pin against both.

**Test.** `known-issues/rebuild_sweeps_packs_that_no_chosen_head_has.py` is expected to fail.
