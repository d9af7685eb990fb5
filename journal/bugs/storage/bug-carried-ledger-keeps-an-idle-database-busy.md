# A damaged ledger and a branch kept an idle database busy

An independent test of [the fix for damaged ledgers](bug-damaged-ledger-stops-its-uploads.md) found it.

**It showed** once the history window had passed: the idle database got a new head every `--grace-ms`, until the branch went or the object was put back. Nothing was lost.

**Cause.** A head was due when its history should have expired, though a pin on a damaged volume stops all expiry. Any damaged volume did that, and not only a carried ledger.

**Fix.** An upload and a visit now share one test of whether history can expire (`Expiring`). If a pin is in the way, the head is due a day later, when a visit tries the volume again and writes nothing. The pin's removal makes it due at once.

**Cost.** If the object is put back, an idle database's old history can stay for up to a day more.

**Test.** `storage_faults::lost_objects::damaged_history_that_a_branch_holds_lets_its_database_rest_until_the_branch_goes`.
