# A `--rebuild-without` that is left in acts again on an old copy of the bucket

[The decision](../../decisions/catalog/options-that-act-once.md) foresaw it, and an independent tester showed it. A cluster was recovered with the option, took ten commits, and went back to a copy of its bucket from before that recovery. Its log nodes started 12 s late, and all ten commits were gone. The report said that commits may be lost. Without the option, all ten were there.

**Cause.** Only the bucket records that a name is spent.

**Fix to try.** Computes and page servers could keep the spent names too, and greet a rebuild with them. Nothing has been tried.

**Test.** `known-issues/left_in_name_acts_again_on_an_old_bucket.py`.
