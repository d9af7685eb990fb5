# A writer commits on top of commits that two old log disks have lost

What this entry leaves open has since been fixed, by [rewinds](../../decisions/commits/rewinds.md).

Fixed if the segment is open when one of them restarts. Open if it was closed before. Found by an independent test of the core.

**How it showed.** One member is down for ten commits. The log nodes and page servers restart, the other two members on older disks, and the compute lives on.
It rolled over, served the lost rows from its cache, acknowledged more commits and reported nothing. Nothing was uploaded again, and once the compute restarted the database gave 503 for good.

**Cause.** Only a take-over [looked at what restarted log nodes hold](../open/bug-two-old-log-disks-lose-commits.md). A roll-over counted their old acknowledgements, so the row vouched for positions that nobody had.

**Fix.** If a member that synced the whole old segment has left it, a roll-over first audits the segment (`crates/protocols/writer/src/audit.rs`). One such member that still has its handle is enough, and so are records and a head that leave no gap.
If all have answered or are retired and a commit is missing, the writer keeps a receipt and fences itself. The take-over then saves what the page server has, and reports the loss.
The compute also drops the database's cached pages, since their positions will be given out again. No test covers that.

The tester proposed ending the writer whenever two members reject their handles. That would abort open transactions when two sound nodes restart, and a take-over would then wait for all three.

**Cost.** One more round trip in such a roll-over. It waits, where it used to move to spares, if the restarted member lacks the commits or has died again, and no other member that had them can be reached.

**Tests.** The scenes in `old_disks_under_a_writer`, and the tooth "a writer rolls over a hole".

**Still open.** A suspend, a roll-over or a take-over may close a segment whose last commits have two copies. If both disks go back before a repair or an upload, the same hole appears, and only unhealthy log nodes show it.
That includes a roll-over to spares while both are down. A branch at the uploaded position works. `commits_that_two_old_disks_lose_from_a_closed_segment_are_reported` is expected to fail.

No fix was built, for lack of time. Closing only what has three copies would stop suspends and take-overs beside one dead node. A report needs proof that every holder lacks a position, which an empty answer to a read is not.
The database could then only go back to its head, and nothing can yet take positions out of a row.
