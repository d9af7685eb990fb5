# A slow store behind deep buffers counted as stalled

Found while measuring the fix for [a hung large upload](bug-hung-large-upload-outlasts-its-limit.md). It is older than that fix.

**It shows** when several large commits share a sound store of 1 MB/s. Six commits of 9 MB ran at once on one compute, on loopback. In two runs, 3 of the 12 got "uploads are stuck", after the gateway's second try.
A refused commit leaves nothing behind, and can be sent again.

**Cause.** The compute sees an upload move only until its last byte enters a socket. The kernel's tables showed 2 to 8 MB of each pack of 8 MiB waiting there, all but 0.6 MB of it on the store's side.
Once the uploads' ends add up to 20 s of the store's bandwidth, nothing seems to move for 20 s. Page servers' checkpoints take a share of that bandwidth, so it can happen to a single upload too.

A second cause adds to it. A request that has been silent for 30 s is sent again, and [resent bytes aren't progress](bug-failing-uploads-pass-for-progress.md).

**Failed attempts,** each on a real cluster:

| change | refused on the slow store | six commits on a store that hangs |
| --- | --- | --- |
| none | 3 of 12 | refused after 93 to 114 s |
| count the bytes that are resent after a silence | 1 of 12 | not run |
| add 1 s to the limit for each MiB under way | 0 of 12, though one needed its second try | no answer in 170 s |

The first leaves the main cause, and would let a hung upload's resend pass for progress. The second gives up the limit: the first try to be refused had held its write lock for 98 s.

A store that has buffered the uploads and is working through them sends the compute just what one sends that has buffered them and hung. So no rule that only watches these uploads can wait for the one and refuse the other in 20 s.
A limit on the bytes that a compute has under way might keep the ends short. It wasn't tried, and hung uploads would then hold up sound ones.

**Fix.** Since no rule can tell the two apart, the limit says how slow a store may be. A transaction is stuck once its own uploads have been still for the longer of 20 s and the time that all bytes under way would take at 512 KiB/s.
That is half of the speed to be allowed for, because a request that seems silent is sent again. It differs from the second attempt in taking the longer time and not the sum, so up to 10 MiB keep their 20 s, and in that nothing else excuses an upload.
The three rules that weighed other uploads' progress are gone.

**Cost.** A hung store is found later when much is under way: after 108 s for six packs of 9 MiB.

**Test.** The store client's `a_slow_store_behind_deep_buffers_is_waited_for`, which models the buffers on simulated time.
