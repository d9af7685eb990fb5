# The tier didn't rescue a lost head

Found by an independent tester. A head's remnants were saved but never read, and an earlier head wasn't put back.

**Cause.** Only reads of pieces fell back on remnants, and an earlier head's length wasn't known. Reading the code showed a third fault, which has no test: a load that found the head missing before the tier was open had the tier forget the last copy.

**Fix.** The fallback is in `Store::read_with`, which every scheduled read passes. The ledger gives an earlier head's length. The tier forgets a head only if its bytes are damaged.

**Cost.** A listing after each read of a missing object, and a read of the ledger after a loss.

**Test.** `a_lost_head_is_read_from_its_remnants` and `a_lost_earlier_head_is_put_back_whole`.

**Left.** A head that is rescued in part lacks its ledger. By the code, uploads and restores then wait until it is put back.
`a_lost_head_is_read_from_its_remnants` tests reading. Its first version restarted both page servers, which ended the other's drain, so the database moved away from its tier.
