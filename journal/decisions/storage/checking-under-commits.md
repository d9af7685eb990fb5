# One rule for damage under a commit

A cache goes on serving a block that the store has garbled, so a commit can build on it. [The first check](../../bugs/storage/bug-outline-hides-a-garbled-block.md) read only the blocks that it thought a cache could have hidden, and testers found [five ways round that](../../bugs/storage/bug-caches-hide-damage-under-commits.md).

## The rule

Every block on the way to a changed page is read from the store after that change. Nothing is excused for being cached, new or lately read.

| when | what is read |
| --- | --- |
| a head that no commit has followed is settled, or damage stops checkpoints | the way to all that has changed since the last check |
| a branch or a copy is made | the same, on the source's page server, beside the branch's own write |
| any other head drops a copy from the wake set or the hot set, or makes one stale | that page's group, if it has changed |
| any head drops an upper page from the wake set | that page's bucket, which no other check reads while the wake set has the page |

*Changed* means the pages in the records, and the groups with a block in a pack that the last check didn't have. The *way* is their sheets, their whole stacks, the earlier sections of their chains, and the buckets of the upper pages above them.
Nothing points upwards, so the check reads the children of the upper pages that any cache has. One that no cache has can't be saved, and is taken to lead everywhere.

Only the packs of the head that is being recorded are left out. No commit has built on them, so damage there is the same as damage just after the check.

A head that is recorded without a check is due at once. A server that loads such a head checks its records, and every pack of its generation. If the store fails a check, the head is recorded as unsettled, so the log is trimmed and the check is tried again.

## Saving copies

A hot set's copy is a whole page as of some block, and nothing may be left of its block's slots. So it is saved as it is, and a read lays the later blocks over it. A checkpoint may merge the block that it names. The old head then still gives the page, so it is saved again under the new top, before the new head is recorded.
A copy is safe for the reason that a hot set is: a block always lies on the same blocks, and each page must match its checksum.

| option | why not |
| --- | --- |
| check every changed group at each checkpoint | On paper. A hot writer would read its whole index for each 100 MB of records |
| store a copied page as an image when it changes | On paper. It doesn't save the unchanged page above it |
| put the copy into a saved outline, as for a leaf from the tier | On paper. That needs the block's slots, and invented ones would uncover old images |
| give a branch the parent's remnants | They lie beside the shared pack already. What was missing was the check |

## Cost

One run of each build, on four cores of a saturated machine, with the default simulated store and an index of 100 MB. So the counts are sound, and the times are rough.

| | 0.4.0 | with the rule |
| --- | --- | --- |
| a cold wake that inserts a row, five times | 4 to 6 requests, 244 to 337 ms | 4 to 6 requests, 198 to 381 ms |
| its suspend | 2 to 6 requests, 359 to 773 ms | 4 to 7 requests, 606 to 1,096 ms |
| the suspend of such a wake from the tier, the last three of five | 1 request, 108 to 150 ms | 3 requests with 156 kB, 334 to 402 ms |
| a branch just after a commit, four times | 3 or 4 requests, 556 to 786 ms | 5 or 6 requests, 616 to 826 ms |
| a hot writer for 30 s | 928 commits, 6 requests | 920 commits, 7 requests |
| its suspend | 1.9 s | 1.6 s, in which the check read 50 MB |

That writer made few checkpoints. One of 8 GiB wasn't run. By the rule, its suspend or its first branch reads its whole index, 32 MiB at a time.

[A later change](cheaper-checks.md) took some of this cost away.

## Left

- An overflow page that is overwritten in place doesn't change its leaf, and nothing leads back to that.
- A server that loads an unchecked head knows only that head's generation. Two fail-overs with no check between them leave the first server's checkpoints out.
- A head waits only 3 s for a check if later records are due, since a hung read must not fill the log.
- [A second reader](../../measurements/checked-tests.md#the-check-under-commits) lists further gaps and costs.

## Related rows that stay open

- **Damage can keep a database from becoming idle,** if a checkpoint has to merge the block. Leaving such stacks alone would also need the wake set, moved pages and the depth of a settled head to do without it. That wasn't built. Such a database is checked all the same.
- **A head that is rescued in part** lacks its ledger. Standing in for a missing ledger, as for a damaged one, would also hide a head that has been replaced, which rebuilds must tell from damage. That wasn't built.
- **Remnants that 0.3.0 saved** aren't checked again. A garbled one fails its seal when it is read, so it gives no wrong answer, but it can keep out a sound copy.
- **A `VACUUM` with a free page stores every page again.** Doing so only after damage was met is what 0.3.0 did, and its first `VACUUM` then failed beside unnoticed damage. Starting the statement again after that failure would give both, and wasn't built.
