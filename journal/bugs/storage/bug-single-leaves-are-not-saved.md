# A commit to a leaf that was read alone went with the tier

An independent test read one row of an aged database, removed its pack from the store, and updated the row. The commit was acknowledged. After an eviction the row gave `DAMAGED`, where 937884c9 kept it.

**Cause.** A rescue saves only sealed pieces as remnants. A [single leaf](../../decisions/wakes/single-leaves.md) has no seal, and the interior pages above it were only in the outline.

**Fix.** The rescue also saves the pack's outline, with each page that the tier has added to its block's map. A read that can't have its group whole looks there, and checks the page as it checks any single one.
Fetching a group whole once a commit changes it was not chosen: the store has lost the group by then.

**Cost.** Nothing until an object is lost. Saving the pages after the other remnants made a refusal too late on a slow store, so both are saved side by side. A lost pack of 28 MB then took one more object of 0.2 to 0.6 MB, which later rescues didn't write again. Each read of such a page lists the remnants and fetches about 1 MiB at most from each server that saved some.
Releases before 0.4.0 pass over these objects, and sweep them with their pack.

**Test.** `a_single_leaf_of_a_lost_pack_outlasts_the_tier`. On real processes, with pages of 1, 4 and 32 KiB and upper blocks, all 42 such commits were read back, and 168 nearby rows were right or `DAMAGED`.
