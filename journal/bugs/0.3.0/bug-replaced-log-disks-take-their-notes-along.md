# Replaced log disks took the notes of deletions along

An independent tester found it. After each log disk had been drained and replaced, a rebuild from an old bucket named no deletion, and `--keep-tokens` revived an erased database's token.

**Cause.** The leader sends the note of a decision once, and nothing copied it.

**Fix.** A log node gives its notes of decisions to each log disk that joins, which also covers disks that fail one at a time. When it is drained, it leaves them with two other machines. A node keeps only the latest note of each database and kind, so copies take no further cells.

The drain doesn't wait for that one call, which goes as soon as the node hears of it.

**Cost.** Each log node sends a newcomer up to 200 kB. If they overflow its ring, a rebuild from a bucket that lacks one of those deletions revokes every token.

**Tests.** The scenes `lost_decisions::a_deletion_outlasts_log_disks_that_are_replaced_one_at_a_time` and `it_outlasts_two_that_are_drained_and_replaced_together`.
