# A rebuild skipped log disks that had changed their name

An independent test of the operator's tools found it.

**It showed** as 10 acknowledged commits gone with no finding, on a cluster whose log disks had been moved to nodes of other names.

**Cause.** The rebuild took a disk that any name had retired for retired, and neither sealed nor read it. Everywhere else a disk is retired only under the name
that retired it.

**Fix.** It seals and reads every log node that answers. Retirement, under that node's own name, only means that it isn't waited for. A disk that was read under
one name isn't awaited under another.

**Cost.** None.

**Test.** `catalog_recovery::old_disks::log_disks_that_have_moved_to_nodes_of_other_names_are_read`.
