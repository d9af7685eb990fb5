# A cut-off replica answers a new commit's position with lost rows

A reviewer of the manual's promises found it. A client committed at position 2 after `accept-loss`, asked a replica for at least that position, and got the lost commit's row. The replica was cut from the log and the catalog, and its gateway from the catalog.

**Cause.** A rewind gives positions out again while an old replica's lease of 10 s runs. A rebuild waits that lease out.

**Fix.** A rewind notes in the row whether the database has ever had a replica. If so, and the new history has no commit yet, its primary asks the leader which computes have lately left the row. It starts once each has heard of the new row, or has no lease left. Revocations wait in the same way.

**Why it is safe.** Only a primary gives out a position, so this covers blind take-overs, accepted losses and every later wake alike. A replica that hears of the row ends. One that doesn't can't renew its lease, since the old segment is sealed or closed. A new leader suspects every compute for one lease.

**Rejected.** Waiting in `accept-loss` misses a blind take-over, and a wake that comes before the call returns. Going by the replicas that the rewind removes misses the cut-off one, which the leader has usually dropped by then.

**Cost.** After a rewind, such a database starts up to 10 s later if one of its computes is silent, or any compute under a new leader. Others pay nothing. The note needs version 8.

**Tests.** The scenes in `old_replicas`. The first gets an answer from the lost history without the fix.
