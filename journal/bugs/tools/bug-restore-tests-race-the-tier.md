# Three tests of restores raced the disk tier

Fixed. It was found when `lost_objects::a_restore_gets_past_a_damaged_block_despite_*` began to give up waiting for a checkpoint to meet the damage.

**Cause.** Their set-up scans a table, damages its pack in the store, and kills the page server. The scan leaves sound blocks on the tier, so the checkpoint met the damage only if the kill came before the tier had saved them. Which change shifted that race is not known.

| the page server is | it then reads from the store | failed uploads |
| --- | --- | --- |
| killed just after the scan | 41.6 MB | 2 |
| killed 3 s after it | 3 KB | 0 |
| wiped 3 s after it | 41.6 MB | 2 |

Nothing is lost in the second case. The checkpoint writes a new pack from the tier's copy. After an eviction, and with the disks of the page server and the computes wiped, all 4,000 rows read as before and `integrity_check` passed, for each of the three tests' later commits.

**Fix.** The set-up wipes the page server, so no sound copy is left. Every assertion, limit and size is as before.
