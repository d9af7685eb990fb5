# After rebuilds on old copies of the bucket, a page server's drain never ends (open)

An independent test of the operator's tools found it, with a random model of the operator's calls.

**It shows** after several rebuilds on old copies, with the page servers running on. A drained one stays at `databases: 1` for minutes, though no row names it and the trash is empty. Nothing is lost. The same model without old copies finished every drain.

**Cause.** Not found. A page server hears only of rows that name it, or did, and rereads a row of its own accord only after a failure. So it would keep a quiet database that the rebuilt catalog lacks, or has never given it.

**Tried.** One rebuild on an old copy, after a creation and erasure, a branch, a replica or an erasure, didn't show it. It still shows with [the fix for lost heads](bug-rebuild-refuses-an-older-head.md). There was no time to try a fix, such as having a page server reread its rows in each new era.

**Test.** None, since no short case shows it.
