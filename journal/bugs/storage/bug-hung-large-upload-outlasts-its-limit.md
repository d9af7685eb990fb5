# A hung large upload outlasted its 20 s beside other transfers

Found by reading the fix for [a slow store](bug-slow-store-refuses-large-commits.md), which brought it in.

**It showed** when one large transaction's uploads hung while its compute's other transfers went on. It wasn't refused after 20 s, and kept the write lock until its requests had failed.
With a store that never answered that database's uploads, that took 245 s, the gateway's second try included. Nothing was lost.

**Cause.** Progress was counted for the whole compute.

**A failed attempt** gave each transaction a count of its own and nothing else. Six sound commits of 9 MB on a store of 1 MB/s then took up to 101 s instead of 54, and one was refused. Megabytes of each upload lie unseen
in buffers, so among slow ones it can't be told from a hung one in 20 s.

**Fix.** Reads don't count. Other uploads excuse a still one only as far as they can be its cause. It is stuck once it has been the only one under way for 20 s in all, or has been still for 20 s while 24 MiB
of others went by one after another. The case above is now refused in 43 s, for two tries.

**Cost.** A transaction whose one request is lost is refused after 20 s beside others, as it always was alone, where a resend could have saved it at 30 s. While other uploads are always under way, and are slow,
a hung one still waits until its requests fail, since nothing tells it from them. [Two hung ones also excuse each other](bug-hung-uploads-excuse-each-other.md).

The limit itself is unchanged, and a store that takes in all of a compute's uploads and then answers none for 20 s counts as stalled, though [it may only be slow](bug-slow-store-behind-buffers-counts-as-stalled.md). On loopback, with receive buffers of up to 32 MiB, six commits of 9 to 20 MB
on a store of 1 MB/s showed that. In two runs each, 2 of the 12 were refused before this change and 3 after it. At 3 MB/s, ten all committed either way.

**Tests.** The scenes `a_large_commit_whose_upload_hangs_is_refused_in_time_while_a_neighbours_go_on` and `a_large_commit_whose_second_try_hangs_too_is_refused_within_a_minute`, the store client's `pace::uploads::tests`, and `reads_hide_no_stall_of_uploads`.
