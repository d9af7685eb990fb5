# A gateway ended when it started on a new, full disk

Found by seed 1013084 of the simulator at 73f3dc6, as `NoCrash`.

**How it showed.** The gateway ended with `No space left on device`, though a full disk should only cost it imports and exports.

**Cause.** A new folder gets a label that names its disk, and failing to write that ended the process. Computes and page servers did the same.
The report's last log lines suggested that the disk had filled just after the node joined the cluster. Those lines were an earlier process's: the disk was already full at the start.

**Fix.** A node waits until it can make its folder and label, and logs that each second (`node/src/disk.rs`). Going on with a label held only in memory was weighed,
but a full disk may have no room for the folder either.

**Cost.** Such a node serves nothing until there is room. A log node or catalog member on a new, full disk now waits too.

**Test.** The scene `full_disks::a_node_whose_new_folder_is_on_a_full_disk_waits_for_room`.
