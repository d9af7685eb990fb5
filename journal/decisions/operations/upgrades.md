# Rolling from the older commit, 54e1c506

That commit knows version 6, and holds the recorded shapes. The next one, 1f238652, adds version 7. Every later commit must be able to run beside 54e1c506.

## Problem

[The cluster's version](cluster-version.md) had been tested only with one binary that claimed a newer version. No format had changed under it, and nothing stopped a change that ignored it.

## Finding a changed message

| option | verdict |
| --- | --- |
| a sample of each message's bytes | Not built. Someone must write each, and a sample covers one case of each enum |
| trace each type's `Deserialize`, registered through `calls!` | Not built. Every envelope and private call would need registering, in the product's own crates. A trace also stops at bytes that are decoded later, such as a row's tags and a record's body |
| read the source with `syn` | Chosen. It needs nothing of the product, finds a new type by itself, and takes a second |

It records about 1,160 shapes. Its price is that a rename counts as a change. It doesn't see a change of meaning, a layout written without serde, or a type swapped for another of its name.
Before it landed, it failed on a real change that a rebase brought in: `Reads` had gained `is_later`. The transport's frame had no test on fixed bytes, and now has one.

## The change

Usage gained requests and errors. It lies in messages (`Inspect`'s answer, and every row), commands (`Meter`, `RemoveReplica`, a suspend) and stored formats (rows, hours, the backup).
It already carried a version of its own, so it took a third form. New methods would have doubled every message that holds a row.
Only computes make the counts, so one `may_use` there keeps the form out of everything. A database that is awake at `finalize` then reports its counts since its wake.

With that check taken out, the roll failed on the way back: the older member ended with "the catalog row is malformed", and wakes were refused.

## The roll

`deploy/test_upgrade.py` goes forward, back and forward, finalizes, and restarts six nodes more. Its clients are `@libsql/client` on HTTP and on a WebSocket, `@tursodatabase/serverless` and Python's `libsql`, behind HAProxy with no retries.
These are single runs of test builds, on a shared machine of 32 cores, whose load passed 100 around the rehearsal. Every acknowledged commit read back from cold in both.

| binaries | requests | commits | failed outside a transaction | open transactions failed | longest wait |
| --- | --- | --- | --- | --- | --- |
| a rehearsal | 70,184 | 25,405 | 0 | 0 | **7,429 ms** |
| 54e1c506 and b208504f | 100,787 | 36,525 | 0 | 0 | 526 ms |

In the rehearsal, a drained catalog leader showed no databases at once, and so was stopped before it had handed over. The election took 4.3 s. A drained leader now shows as in use until another member leads.
Why that election was so slow, and where the other 3 s went, was not isolated.

## A rebuild by the older release

Reading the rebuild showed that an older release, on empty folders, would take a newer backup for one with a gap: it would drop the later changes and revoke every token.
The new version now comes into use only once the backup has the first step of `finalize`, so the older release meets that step in a piece that it can read, and stops. 54e1c506's binary did so on a real folder.
Log nodes note that step too. Without the note, a backup from before `finalize` passed as whole.

## Faults and stored clusters

The fault run's episode `upgrades` leaves the cluster mixed for the other kinds. On the rehearsal's two binaries, 420 s of `upgrades`, `mixed`, `lost-catalog-disks` and `troubled-rebuild` kept every promise (seed 4201).
So did the same run on 54e1c506 and b208504f (seed 4202), and 150 simulator seeds of `upgrades,mixed`, with one binary.

The archive `0.2.0-dfb80bb` stands for 3674eee, whose formats are the same. A cluster that 3674eee's own binary stored also opened, as it was and rebuilt, and was not kept.
`0.2.0-b208504` has the formats of version 7. It lacks a vector index with clusters, which needs 200,000 rows, and a local copy's revision.

## From 7bae59b3 to version 8

`deploy/test_upgrade.py` went forward, back and forward to a debug build of dfc13733, and finalized. It now runs an embedded replica and Turso's sync too. None of 126,004 requests failed, and the longest wait was 545 ms.
