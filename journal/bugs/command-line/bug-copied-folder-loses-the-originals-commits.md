# Starting a copy of a local cluster's folder lost the original's commits

Found by an independent test of the operator's tools.

**How it showed.** `tidewell up` ran on a `cp -a` of the folder while the original was serving. The copy soon ended, but the original then lacked up to 37 of 350 acknowledged commits, sometimes with no report.

**Cause.** The copy's catalog members remember the original's addresses, and have its secret, names and disk ids. Each side took the other's nodes for its own that had moved or restarted, before any check of the store.

**Fix.** `up` refuses a copy before it starts any node. At first it dialed the folder's remembered ports to find out. That had holes, and [it now takes a lock](bug-copies-started-together-mix.md).

**Cost.** None.

**Test.** `up::a_copy_of_the_folder_is_refused_beside_its_running_cluster`.

Giving each folder its own key for links would have let both run. But two copies on one real bucket would then delete each other's objects, and a rebuild could no longer hear the live catalog.

Copies of disks that are started by hand with `tidewell node` can still do this, as [deploy.md](../../../docs/deploy.md#the-clusters-identity) says.

**Since.** Those are [refused too](../0.3.0/bug-copied-disks-pass-for-the-cluster.md).
