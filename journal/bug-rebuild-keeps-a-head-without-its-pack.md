# A rebuild keeps a head without its pack (open)

Found by an independent test of [the fix that keeps a branch's packs](bug-rebuild-from-the-log-deletes-a-branchs-packs.md), which brought it in. The store has lost a pack of
a parent's only head, and a branch that the backup lacks names that pack. The rebuild keeps the head and reports nothing, and the parent gives `DAMAGED`, though the log nodes have every commit.

**Cause.** `from_nothing` no longer drops a head that keeps a branch's packs, and `position_using` asks only the ledger, so a missing pack counts as kept.

**What was tried.** Nothing yet. The fix stays, since the bug before it deleted a branch from a sound store. Counting only packs that the listing shows should mend this one.

**Test.** `known-issues/rebuild_keeps_a_head_without_its_pack.py` is expected to fail.
