# A revocation returned while a compute could still serve the token

Found by a reading of the manual's limits and the journal. A replica that was cut off, or a read left open on a replaced primary,
went on for 10 s after a revocation. So did such a replica after a deletion.

**Cause.** Those computes serve on a lease, and the call gave up on them after 3 s. One that had left the row wasn't told at all.

**Fix.** The catalog's leader remembers which computes have left each row, and when. A revocation or deletion tells those and the
replicas, and waits out the lease of any that doesn't answer. A leader that has led for under 10 s suspects every compute.

**Cost.** One more read of the catalog. The call takes up to 10 s if a compute that lately had the database is dead or cut off.

**Test.** `a_revocation_or_deletion_outwaits_a_replica_that_it_cannot_tell` and
`a_revocation_outwaits_a_primary_that_was_replaced_unawares`, in `isolation::tokens`.
