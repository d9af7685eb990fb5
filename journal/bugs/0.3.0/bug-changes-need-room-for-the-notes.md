# Changes got `OUTCOME_UNKNOWN` while log nodes had no room for their notes

[The journal](../../decisions/catalog/one-kind-of-note.md#a-disk-that-is-full-before-the-file-exists) had it first. It showed after an upgrade from 0.2.0 on full disks.

**Cause.** A change waits for its note on two machines, and the file of notes couldn't be made.

**Fix.** A node that has no such file keeps its notes in memory. That was rejected while a node with no notes passed for a witness. Now it has them for as long as it runs, and after a restart it has no marks and gives no progress. A rebuild then counts it as proving nothing. So does a restarted catalog, which waits for the store if two machines are blank or silent. That also covers log disks that were emptied.

A creation's row still needs the file, since nothing else has it.

**Cost.** A catalog that restarts during an outage of the store waits for it, if two log machines have no notes.

**Test.** The scene `full_disks::a_database_is_created_while_log_nodes_have_no_room_for_their_notes`.
