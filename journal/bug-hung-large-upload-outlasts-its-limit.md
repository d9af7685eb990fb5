# A hung large upload outlasts its 20 s beside other transfers

Found by reading the fix for [a slow store](bug-slow-store-refuses-large-commits.md), which brought it in.

**It shows** when one large transaction's uploads hang while its compute's other transfers go on. It isn't refused after 20 s, and keeps the write lock until its requests have failed. If a resend gets through it commits after 30 s.
With a store that never answered that database's uploads, it was refused after 245 s, the gateway's second try included. Nothing is lost.

**Cause.** Progress is counted for the whole compute.

**Fix, in part.** A survey's reads no longer count, so a stall of all uploads is always noticed. That cost nothing.

**Still open** beside another database's large uploads. Giving each transaction a client and a count of its own had the hung one refused in 43 s, for two tries. But six sound commits of 9 MB on a store of 1 MB/s, which
all commit in 54 s now, then took up to 101 s, and one was refused. Megabytes of each upload lie unseen in buffers, so one alone can't be told from a hung one in 20 s. That is worse than the wait, and was undone.

**Tests.** `reads_hide_no_stall_of_uploads`, and `known-issues/hung_large_upload_outlasts_its_limit.py`, which is expected to fail.
