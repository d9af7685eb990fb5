# The disk cache, the fill and deep stacks, tested on real processes

A second reader tested [the compute's disk cache](../decisions/commits/leaves-first-and-the-disk-cache.md) and [deep stacks](../decisions/storage/writing-less.md), at fa155c3b and 3eb2c958. The machine was saturated, so nothing here is a timing.

## Method

A table of about 50 to 220 MB had a unique index on random keys, and computes had 8 or 12 MB of cache. Plain SQLite ran the same inserts, upserts, updates, deletes, savepoints and rollbacks.
Every answer was compared with its own, and so were exports, which also passed `integrity_check`. The metrics showed that the disk cache was being read throughout.

| tried | wrong answers |
| --- | --- |
| Old snapshots in open transactions, replicas, large transactions and their rollbacks, `VACUUM`, restores, branches, suspends, and five idle minutes | none |
| The cache's file with a fifth of its pages garbled, cut in half, or put back as it was ten transactions earlier | none. Each showed in `failures_total` |
| Take-overs from a paused compute, and the compute and page server killed together during a commit, with the latter's disk sometimes wiped | none |
| Eight writers and two readers on two databases, with pages of 512, 4,096 and 65,536 bytes, and once with a disk cache smaller than the indexes. Malformed `VALUES` lists ran beside them | none, in 9,500 transactions |
| In a cluster that wasn't finalized, 937884c9 exported, wrote, restored and suspended what the new build had just stored, once with `--ingest-mb 16` for frequent checkpoints, and once with objects of up to 24 MB | none |

No tool shows a stack's depth, so those runs don't prove that any reached twelve blocks. A full or stalled disk wasn't tried.

## Found

- **Filled pages were never vouched for.** The fill reads in the background class, whose reads noted no reliance on their objects. So a commit could build on a page that only a page server's disk still had. It was found by reading, and shown in a test of the layers, but not on a cluster. It is fixed.
- After an eviction or an erasure, the file stays open for about a second longer than the call takes. It then went in every case: with a replica, an open transaction, a former compute, a paused one, and from the trash. The file has no name, and nothing reads it meanwhile.
- A sleeping database that is deleted without erasure keeps its file, like its other cached pages. The manual said otherwise, and gave the limit on a read as 250 ms, not 500.

## The tests that deep stacks replaced

- `only_the_first_checkpoint_reads_a_random_index_to_place_its_pages` was expected to fail, and wanted the second checkpoint to read under half as much as the first. It still fails, with 1.1 and then 1.6 MB, but only because the first no longer reads the index either.
  Its replacement bounds three checkpoints at half of what reading the index takes, and also checks where every leaf lies. That is as strict. The old test's cold reads came after its expected panic, so they never ran, and they pass.
- The test of `merge.rs` fixed the old rule's five blocks. Its replacements fix the new rule's depth, bytes written and time of rewrite, and keep each assertion about a database at rest.
