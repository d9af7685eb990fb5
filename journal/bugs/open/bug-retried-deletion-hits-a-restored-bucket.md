# A deletion that was being retried hit a restored bucket

An independent test of [an earlier fix](../deletion/bug-fallback-head-is-deleted.md) found it.

**It showed** when the store had been failing, the catalog was lost, and the bucket was put back in place under running page servers. Up to half of the restored heads were deleted.

**Cause.** A page server asked the catalog once for a deletion, and the store's client then repeated it on that old word.

**Fix.** Each attempt first asks the catalog's leader for its era, and isn't sent unless the era is the page server's own. The store's guard does that, so it covers every kind of deletion.

**Left.** A request that has been sent can't be recalled, and S3 has no condition on another object. So the manual still says to restore into a new bucket. No fix exists on Tidewell's side:

- The request can land after the restore and before any member or page server runs again, so no rebuild can move the object away first. The scene below does just that.
- `If-Match` would pass, since a restored object has the same bytes and so the same ETag.
- Deleting later only changes which copies are old enough to be hit.

**Cost.** One small call to the catalog for each request that deletes. Nothing is deleted while the catalog is away.

**Tests.** The scene `misled_rebuilds::a_deletion_that_is_being_retried_spares_a_bucket_that_is_restored_in_place`. `so_does_one_that_is_already_on_its_way` is expected to fail.
