# Hung uploads excused each other

An independent test of storage found it. It is what the fix for [one hung upload](bug-hung-large-upload-outlasts-its-limit.md) leaves.

**It shows** when two databases' large uploads hang on one compute, while a third commits a large transaction every 15 s. With commits of 2.5 MB the two had no answer in 120 s, and with 9 MB they were refused after 92 s.
One alone is refused after 43 s, for two tries. Six commits on a store that took no uploads at all were refused after 93 to 114 s. They hold their write locks meanwhile. Nothing is lost.

**Cause.** A still upload is excused while any other is under way, though that one has hung too. The third database's uploads, or the first bytes of a gateway's second try, keep the whole compute from counting as still.

**A failed attempt** let no upload be an excuse that had been still for as long as the one in question. The two were then refused after 43 s in both runs, and the six after 52 to 73 s.
But it refuses sound commits that are waited for today: those that lie in buffers while a slow store finishes them in turn. `still_uploads_are_waited_for_while_the_store_finishes_them_in_turn` fails with it.
That widens [another open bug](bug-slow-store-behind-buffers-counts-as-stalled.md), though four runs of that bug's case, with 3 of 24 refused, didn't show it.

**Fix.** There are no excuses now, only [a deadline](bug-slow-store-behind-buffers-counts-as-stalled.md) from the bytes under way. Two hung packs of 9 MiB are refused after 36 s, whatever else goes on.

**Left.** The deadline grows with every hung upload, so four large transactions on one compute kept their locks for 133 s.

**Test.** The store client's `a_hung_upload_is_found_beside_another_that_has_hung`. `a_hung_upload_is_found_within_a_minute_beside_three_that_have_hung` is expected to fail.
