# A `libsql-experimental` replica fails after a restart at a generation's start (open)

An independent tester found it. A replica was led to a new generation that had no frames yet, and its program restarted. About 1,900 frames later, its pull failed with "wal_insert_frame failed", and so did the first pull of each new process. A second pull in one process recovers. The tester saw no wrong rows.

**Cause.** That client's checkpoint leaves the old frames in its WAL file. After a reopening, it appends to them, and so reaches [its limit](bug-sqlalchemys-replica-stops-after-a-few-writes.md) early. The server takes a count of 0 for an empty WAL, and the request is the same either way.

**Tried.** With one small commit before the pull that crosses the end, the script passes: the first frame starts the WAL afresh. So a cure is to give every new generation a first commit of padding.

That was not built. [A stop](../../decisions/clients/stops.md) must now move the position and carry a page, and both void starts and first files rely on the count 0. So it changes the catalog's protocol, and needs its own argument and simulation. The gateway can't add such frames alone, since the first real commit would reuse their numbers with other bytes.

**Test.** `known-issues/older_replica_fails_after_a_restart_at_a_generations_start.py`.
