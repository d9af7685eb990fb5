# A rebuild didn't report a damaged last record

It was found by reading, while the rebuild's other losses were being fixed.

**It showed** as an acknowledged commit that was gone, and a report with no word of it. The commit was on two log nodes, of which one lost its disk and the other had that frame damaged. Then the catalog was lost.

**Cause.** A log node told a take-over of the frames that it couldn't read, but not a rebuild.

**Fix.** It lists them with each segment. If the record after a database's last is damaged on two nodes, or on one while another's copy is missing, the report names the database, which stays pinned for a second rebuild.
Bad frames that name no database are reported by their node, if another log disk is unread or replaced.

**Cost.** A torn frame looks like a damaged one, so a rebuild after a power cut may name a database that has lost nothing.

**Tests.** `catalog_recovery::damaged_logs::*`.
