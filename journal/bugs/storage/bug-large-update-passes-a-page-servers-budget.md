# Checkpoints took a page server past a small budget

An independent tester found it. One `UPDATE` of every leaf in a database of 300 MB took a page server to 227 to 283 MiB, with a budget of 200.
`writers_of_random_keys_fit_in_a_very_small_budget` was marginal too, and had been patched by giving the smallest servers half as many records.

**How we looked.** A throwaway build counted live bytes beside the resident size, and another ran under heaptrack. The allocator kept up to 35 MB. The rest of the excess was live, and all a checkpoint's.

| what held it | size | now |
| --- | --- | --- |
| Whole groups, read for a page or two that had to move. Up to 3,000 reads were under way, and the tier answered them faster than they were used. A group that had left the cache was counted by nobody | 47 MB at the small server's peak, beside a cache of 8 | They take at most a third of the checkpoint's memory. Reads of one group pay once |
| The copy of a large transaction to its spool, which reserved nothing | up to 64 MB, and copies of that | It reserves memory, and its batches shrink with that |
| Six batches, each sized as a quarter of the memory and held up to three times | | Together they fit it |
| Packs of 8 MiB, whatever the budget | | An eighth of the memory, and at least 2 MiB |

So each stage now takes a share of one figure, in `room.rs`. With the default budget the sizes are as they were, but for the groups and the spool.
That figure is a sixth of the budget beyond 64 MB. It used to follow `--ingest-mb`, which would now have made a roomy server with few records slow.

| peak, MiB, on a loaded machine | before | after |
| --- | --- | --- |
| the large update, on a budget of 200 | 227 to 283, in five runs | 193 |
| three writers of random keys with a third of the budget for records, on 128 or 130 | 180, 192 | 152 |

**A failed attempt** had cut only the batches and the packs. The peak was earlier, in the spool's copy, so that changed nothing. Two of the allocator's options changed nothing either.

**Tests.** `the_checkpoint_of_a_large_transaction_fits_beside_a_full_cache`, and the one above without its special case.
