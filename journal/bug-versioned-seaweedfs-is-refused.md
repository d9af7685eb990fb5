# A versioned SeaweedFS bucket was refused

Found by an independent tester. The check at a cluster's start failed.

**Cause.** There a listing includes the key that it should start after.

**Fix.** The client drops keys that aren't after the one given.

**Cost.** None.

**Test.** `a_listing_after_a_key_lacks_that_key_though_the_store_gives_it`.
