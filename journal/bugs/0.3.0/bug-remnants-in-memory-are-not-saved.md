# What only memory had of a lost object wasn't saved

The journal listed it. A commit just before a loss was found became unreadable, though its page server still had the pages.

**Cause.** Remnants came only from the tier, since memory holds pieces decoded.

**Fix.** Blocks, sheets and small chunks of records are encoded and sealed again, and saved as remnants.

**Cost.** Up to one upload for each cached piece of a lost object.

**Tests.** `a_commit_between_a_loss_and_its_discovery_outlives_the_memory_that_hid_it`.

**Left.** A head is rescued only from the tier. Pages that only a compute has can be saved only by a `VACUUM`.
