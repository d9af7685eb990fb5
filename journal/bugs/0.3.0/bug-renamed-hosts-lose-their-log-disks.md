# Log disks under new host names counted as lost

An independent tester found it.

**It showed** when log nodes came back with whole disks and new names, as the systemd unit gives them on a renamed host. Databases waited for the old names, and the cluster's advice ended in dropping their commits.

**Cause.** Segments find their disks by the nodes' names, and a folder didn't know its own.

**Fix.** A folder records its name once the catalog has, and keeps it whatever `--name` says. The leader ignores a disk that it knows under another name. So an older folder, which has no such file, takes that name and starts again. Refusing the folder would have kept a renamed fleet down.

**Cost.** One file in each folder. A copy of a folder no longer makes a second node.

**Test.** The scene `node_names::log_disks_keep_their_names_on_renamed_hosts`. `log_disks_that_have_moved_to_nodes_of_other_names_are_read` now expects the old names, and has a folder without the file.
