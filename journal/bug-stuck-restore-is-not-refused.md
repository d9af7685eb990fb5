# A restore whose reads hang isn't refused

Open. Found by an independent test of the fixes to storage.

**How it shows.** The store never answers reads of one block, while another database on that page server uploads. A restore gets no answer in 90 s. When the store recovers it commits, over a write that was acknowledged after its caller left. With no other database at work it is refused after 60 s.

**Cause.** It came in with the fix for [slow rehearsals](bug-slow-rehearsal-refuses-a-restore.md). `rehearse_restore` in `page/src/history.rs` judges by the progress of the whole process, and the loop in `compute/src/primary/restore.rs` has no bound.

**What was tried.** Nothing yet. The rehearsal should count its own reads.

**Test.** `known-issues/stuck_restore_is_not_refused.py` is expected to fail.
