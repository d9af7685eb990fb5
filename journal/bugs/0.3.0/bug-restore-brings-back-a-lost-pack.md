# A restore brought back a lost pack

Found by an independent tester. The restore succeeded, and a sound database then gave `DAMAGED`.

**Cause.** A rehearsal read only what the restore's checkpoint would, which is no pack that it reuses unchanged.

**Fix.** It also asks the store for each of the target's packs, as a branch does.

**Cost.** A request for each pack, side by side.

**Test.** `a_restore_that_needs_a_lost_pack_is_refused`.
