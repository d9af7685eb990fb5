# A receipt was never asked for after a restart

Found by an independent test of the fix for [two old log disks](../open/bug-two-old-log-disks-lose-commits.md).

**How it showed.** The compute with the receipt started last, and the one that had taken over was restarted before then. Ten rows were gone with no report.

**Cause.** What the take-over had to tell was only in memory. The receipt was then dropped unread, since its segment was closed.

**Fix.** The untold ends stay on the teller's disk until every compute has heard, but for those that were retired and have stopped. [Drained ones](bug-receipt-is-silenced-by-an-orderly-stop.md) were left out too at first. A restarted compute keeps its receipts while any other is down.

**Cost.** A compute writes one more file after take-overs from restarted log nodes. It keeps the latest 65,536 for a compute that never returns.

**Test.** `lost_copies::commits_that_two_old_disks_lose_in_a_power_cut_are_reported`, in which the computes now take turns at being down.
