# A rebuild's blind pins fill another team's quota (open)

Found by an independent test of [the fix that made those pins](bug-rebuild-pins-nothing-for-an-unreadable-branch.md), which brought it in. The backup lacks a database whose head is damaged, so a rebuild pins every older one.
An unrelated team then erases a database, is still charged for it, and gets `QUOTA_EXCEEDED`. Putting the head back and reading it doesn't release the pins, though the report says so. A write does.

**Cause.** By reading, an erased database that has any pin counts as an ancestor in use.

**What was tried.** Nothing yet. The fix stays, since the bug before it deleted a branch's pages.

**Test.** `known-issues/blind_pins_fill_another_teams_quota.py` is expected to fail.
