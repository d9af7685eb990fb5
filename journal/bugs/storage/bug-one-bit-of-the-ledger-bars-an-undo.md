# One bit of the ledger made a restore permanent

An independent tester flipped a bit in the newest head's ledger after a restore. The undo gave `DAMAGED`, although every object with the later rows was sound.

**Cause.** The ledger is the only list of past epochs.

**Fix.** A ledger that lists a restore is stored twice inside its one sealed piece. If the seal fails, a reader takes the first copy whose own envelope holds.

| option | why not |
| --- | --- |
| find the earlier head by a listing | On paper. A zombie's head looks the same, and has other commits |
| a second object | On paper. One more request for each head, and more garbage |
| two copies in every head | On paper. Hot writers would pay, and only an undo is promised |

**Cost.** Such a head's ledger is twice as long. No wake reads it.

**Left.** A volume has one copy, and a restore moves into one after about 128 more chunks and snapshots.

**Test.** `a_restore_is_undone_though_its_ledger_has_a_bad_bit` failed before the fix.
