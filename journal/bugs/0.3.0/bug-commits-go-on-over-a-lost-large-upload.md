# Commits went on over a large transaction's lost upload

An independent tester found it. An export reported the object missing. A later commit to its rows was acknowledged, and gave `DAMAGED` once the compute had restarted. Nothing more was uploaded, not even a restore.

**Cause.** The search for lost objects knew only those that a head names. A key under `large/` named no suspect, and a database with no head wasn't looked at. A lost manifest only stopped ingest, which no commit asks about.

**Fix.**

- A large transaction's blocks are present objects until it has its checkpoint. So they are asked for, listed and rescued like packs.
- One whose manifest can't be read becomes [an unread span](bug-lost-records-bar-a-restore.md), which counts as a loss.
- The row's mark has the position that its page server had applied. The next server gets as far before it looks, or it would find nothing lost and clear the mark. That position is committed in the mark's history, and counts in no other, so the wait ends.
- Once a restore or a `VACUUM` needs none of the transaction, it goes into the head's log as a pointer to its upload. Until then uploads wait, so that the object can be put back.

**Cost.** At first, putting the upload back after such a restore [no longer mended its position](bug-upload-put-back-after-a-restore-stays-damaged.md).

**Tests.** The scenes in `homes::lost_commits`. Their first form passed without the fix, since the compute's cache was too small to hide the loss. They now read the row first.
One then showed that a database which was detached while it waited for the mark's position looked at once, and cleared the mark.
