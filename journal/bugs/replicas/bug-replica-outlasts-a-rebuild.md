# A replica shows commits that a rebuild has lost

A developer found it, with a tester's random model of the operator's calls.

**It shows** when the bucket goes back to an old copy, the computes run on, and the rebuild takes only seconds. The report names the lost commits and the primary lacks them, but a replica that was awake still answers with them.
A short script showed it in both of its runs, for one read. With no replica awake before the loss it didn't.

**Cause.** A rebuild takes every replica out of its row, and tells none. A replica serves for as long as its lease lasts, 10 s, and hears of the new row only when a request has it renew that.

**Tried.** There was no time for a fix. A rebuild that has lost commits could wait out the lease before it serves.

**Test.** None: on a busy machine the rebuild outlasts the lease, so an expected failure would pass by chance.

**Since.** What was open above is closed by [a rebuild that fails closed](../../decisions/catalog/rebuild-fails-closed.md), and no test of it is expected to fail any more.
