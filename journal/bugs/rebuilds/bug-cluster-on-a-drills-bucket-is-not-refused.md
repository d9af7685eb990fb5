# A cluster that was started on a drill's bucket served the drill's data

An independent test of the operator's tools found it.

**It showed** as members that dropped their table and rebuilt from a drill's backup, when they should have ended with status 2. They then refused the right
bucket.

**Cause.** Any later key in the backup counted both as proof that the store had the member's last backup, and that the member's disk was old. A drill's era is
later, and it keeps the cluster's id.

**Fix.** A member's own era must reach its last backup. A later era in the store shows that the disks are old only if a log node has heard of that era. If half
of them answer and none has, the members end with status 2, which covers a cluster that has been idle since the copy. That first refused a true rebuild too, if
a power cut had taken every log node's unsynced word of it, so they now sync each new era.

**Not done.** Giving a cluster that takes over a store a new id would shut out any old log disk that turns up later, which a second rebuild could use.

**Cost.** A member's disk from before a rebuild on an old copy of the store is refused, where it used to be set aside. Empty its folder.

**Test.** `catalog_recovery::other_stores::a_cluster_that_has_gone_on_since_a_drill_is_refused_on_the_drills_bucket`,
`catalog_recovery::other_stores::an_idle_cluster_is_refused_on_a_drills_bucket`,
`catalog_recovery::old_disks::disks_from_before_a_rebuild_are_rebuilt_again_after_a_power_cut_of_every_log_node`.
