# A short rollback of the catalog's disks lost commits

An independent test of the log and the catalog found it.

**It showed** as 20 of 21 acknowledged rows gone with no report, when all members' disks went back 0.12 s, to just before a wake.

**Cause.** Log nodes were asked only for the index in their last heartbeat. They held records of a term that the row had never reached, and nobody looked.

**Fix.** The restart gate tells every member when most have restarted. The first leader after that compares its rows with the log nodes' segments, and with
their latest trims, before it answers. Records of a later term or an unknown database, commits in a segment that the row lacks, or a later upload all start a
rebuild.

**Not done.** Passing Raft's index to the log nodes with each wake would add messages to every wake, and they would have to sync it to keep it through a power
cut. Their records already are synced.

**Cost.** That leader makes one call to each log node, and waits up to 2 s for a silent one. Each log node remembers 8,192 trims. A command that no commit has
followed can still be lost in such a rollback, though [not a creation](bug-short-catalog-rollback-loses-a-creation.md).

**Test.** `catalog_recovery::old_disks::records_of_a_forgotten_term_show_a_rollback_that_no_log_node_had_heard_of`.
