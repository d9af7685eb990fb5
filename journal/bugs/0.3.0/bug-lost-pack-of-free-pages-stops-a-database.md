# A lost pack of free pages stopped a database for good

Found by an independent tester, in [the fix for lost objects](../../decisions/storage/confirmed-objects.md). Every row could be read, but each commit got `DAMAGED`, and so did the `VACUUM` that used to cure that.

**Cause.** The row's mark refused every commit. A `VACUUM` couldn't simply be let through, since its record leaves out unchanged pages, and has differences from the others.

**Fix.** While the row is marked, a `VACUUM` reads none of the pages that it overwrites, and commits an image of each. Deciding that only at the commit was tried, but SQLite had by then read the lost free pages. It needs only the heads to be confirmed. Its checkpoint builds on an empty snapshot, and the records before it get none. The refusal of other commits names this cure.
Letting all commits go on would take a walk of the free list on the page server, and checkpoints and exports would still fail on the pack.

**Cost.** Commits stop until someone runs `VACUUM`. Local copies then fetch every page.

**Tests.** `a_vacuum_gets_past_a_lost_pack_of_free_pages`.
