# A rehearsal of a rebuild on copied disks took the real bucket

An independent tester showed it. The rehearsal erased a database, and so deleted the real cluster's objects.

**Cause.** A greeting from any disk that the backup knew counted as proof that the old catalog was gone.

**Fix.** The disk counts only if its node, or one of the members, is at the address that the backup has. Otherwise the rebuild needs `--take-over-store`. A stand-in store at a new address counts too, since the bucket has then moved with the cluster, as under `tidewell up` with other ports.

**Left.** [Copies with the cluster's own addresses](../open/bug-copied-disks-use-the-clusters-bucket.md).

**Test.** `drills::a_rebuild_beside_copied_disks_at_new_addresses_waits_for_the_operators_word`.
