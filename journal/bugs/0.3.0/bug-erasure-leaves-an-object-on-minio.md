# An erasure left an object on MinIO

Found by an independent tester. In a versioned bucket, an erased database kept a version of one object.

**Cause.** The client compared `NextKeyMarker` with its keys, to skip ahead. MinIO's has a suffix, so the rest of that key's versions were skipped.

**Fix.** It skips or stops only by the last key that a page listed. A deletion succeeds only once a fresh listing shows no version.

**Cost.** One more listing for each deletion in a versioned bucket.

**Test.** `a_marker_that_is_no_key_hides_no_version_from_a_deletion` and `a_deletion_is_repeated_until_a_listing_shows_no_version`.
