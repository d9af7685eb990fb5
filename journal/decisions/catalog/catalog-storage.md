# The catalog's state: recent changes in memory, over redb

**Problem.** A warm wake has 10 ms, and includes one catalog command. The table must live on disk, since 400,000 rows may not cost memory,
and a restart must not read it all.

**Options.** A durable redb commit for each Raft entry would put a second sync in every wake. Non-durable commits with a durable one each
second avoid that, but redb has one writer, so every command would wait while that commit wrote a second's scattered pages. Neither was
measured. What is built keeps changed keys in a map, reads through it, and flushes it beside the running commands. Raft's log makes it durable.

**The wrong guess: a large flush is a cheap one.** The first version let 200,000 keys gather. 400,000 rows then took 420 MiB, or 1,102 bytes
each, against a goal of 1,000. Ids are random, so a large flush rewrites nearly every page, copy-on-write needs room for both versions, and the
file keeps that room. Two changes, measured only together, gave 726 bytes: a flush starts at 8,192 keys, and a database's hourly usage sorts
next to its row, so that one page takes both changes. The ceiling didn't move (10,356 commands a second before, on a busy machine; 10,593 after).

**Snapshots** are a read transaction of the last flush, so taking one copies nothing. A member on an empty disk was healthy 2.4 s after its
start with 400,000 rows, and one on its own disk after 0.1 s.

## Blocks, and a plain log

**Problem.** Three members together held 1.5 KB for each idle database, against a goal of 1 KB. Index keys had no checksum, and redb doesn't verify
pages as it reads them. Raft's log was in redb too, and its thread took 27% of the members' CPU at one command at a time.

**Options.** A checksum on each key adds bytes, and can't notice a key that is missing. Shortening the rows was estimated and not built: about 280 raw
bytes would have become 200. Chosen: runs of neighbouring keys, up to 3 KiB, compressed with zstd under one checksum. A block states its own range, and the
ranges have no gaps, so a wrong turn in redb's tree is an error. The log became an appended file with a frame for each sync, written ahead with zeros.
Since it is cut every 4 MiB, it is all kept in memory, and the file is read only at a start.

| `ceiling`, one run each, on six to eight quiet cores | before (0865780) | after (55998fc), each member pinned to two cores |
| --- | --- | --- |
| disk for each row | 758 bytes | 356; a later run gave 298 |
| commands a second, 1,024 clients | 8,574 | 9,131 |
| the same, 16 clients | 3,425 | 5,278 |
| a route and a wake, 1 client, p50 | 1.99 ms | 1.55 ms |
| creations a second | 24,823 | 14,405; later 18,681 |
| a member on an empty disk is healthy after | 2.0 s | 0.8 s |

A row that was read many times was unpacked each time, so half of the cache now holds [plain values](mass-failure.md).

Creations pay for it: each lands in a block of its own, which is unpacked and packed again. The log's thread now takes about 13% of the CPU at one command
at a time, and the rest of the profile is flat. Linux still counts 85 KB written for each such command, as it did before, so blaming that on the log in redb was a wrong guess.
