# A versioned SeaweedFS bucket was refused

Found by an independent tester. The check at a cluster's start failed.

**Cause.** There a listing includes the key that it should start after.

**Fix.** The client drops keys that aren't after the one given.

**Cost.** None.

**Test.** `a_listing_after_a_key_lacks_that_key_though_the_store_gives_it`.

**Small pages.** `small_pages` runs the client on MinIO and SeaweedFS, with and without versions, and with pages of one and two keys. With pages of one, versioned SeaweedFS kept a deleted `KEY` while `KEY.parts` stayed. It keeps neither if both are deleted, as in an erasure.
The client was made to read on past any key that extends a wanted one, which changed nothing. Raw listings then showed why: SeaweedFS sorts only within a page, and leaves out some or all of `KEY`'s versions when a page ends at `KEY.parts`. With pages of one, none of the three markers and two prefixes that were tried showed any.
So when a listing shows a `KEY.parts` or a remnant that stays, the client reads a byte of `KEY` and deletes the version that the answer names, until there is none. That costs one request for each such key.
`seaweedfs_erases_an_object_whose_marker_of_parts_stays` was an expected failure, and now passes. A key that is already hidden, or empty, names no version in such a read, and waits for its database's erasure.
