# Starting a copy of a local cluster's folder stopped the original

Found by an independent test of the operator's tools.

**How it showed.** With no writers, the original had no catalog until it was restarted.

**Cause.** Its members had recorded the copy's addresses as their peers' new ones.

**Fix.** The copy [is refused](bug-copied-folder-loses-the-originals-commits.md) before any of its nodes starts.

**Cost.** None beyond that fix's.

**Test.** `up::a_copy_of_the_folder_is_refused_beside_its_running_cluster`.
