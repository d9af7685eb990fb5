# A `libsql-experimental` replica that falls behind the window fails for good (open)

An independent tester found it. A database of 2.5 MB was enough.

**Cause.** `Route::every_page` sends all pages on top of the frames that the replica has, past that client's 4,120.

No fix has been tried. The replica could first be led into an empty generation.

**Test.** The known issue `experimental_replica_behind_the_window_fails_for_good`.
