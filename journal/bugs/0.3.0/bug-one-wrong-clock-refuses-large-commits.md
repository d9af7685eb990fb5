# One wrong clock refused large commits and exports

Found by an independent tester. A compute or a gateway whose clock was over 15 minutes off got only refusals from MinIO, and stayed `healthy`.

**Cause.** `object_store`'s signer dates a request by the machine's clock, and takes no other date.

**Fix.** `aws-sigv4` signs, with the cluster's time. Temporary keys are renewed by that time too.

**Cost.** Ten more crates. The signer's CPU wasn't measured.

**Test.** `requests_are_dated_by_the_clusters_clock`.

**Left.** If the cluster's own clock is that far from the store's, every request is refused. The store's `Date` isn't used.
