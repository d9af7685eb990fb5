# A versioned SeaweedFS bucket was refused

Found by an independent tester. The check at a cluster's start failed.

**Cause.** There a listing includes the key that it should start after.

**Fix.** The client drops keys that aren't after the one given.

**Cost.** None.

**Test.** `a_listing_after_a_key_lacks_that_key_though_the_store_gives_it`.

**Small pages.** `small_pages` runs the client on MinIO and SeaweedFS, with and without versions, and with pages of one and two keys. With pages of one, versioned SeaweedFS kept a deleted `KEY` while `KEY.parts` stayed, probably since it lists those two out of order. It keeps neither if both are deleted, as in an erasure.
