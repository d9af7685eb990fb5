# A damaged ledger and a branch keep an idle database busy (open)

An independent test of [the fix for damaged ledgers](bug-damaged-ledger-stops-its-uploads.md) found it.

**It shows** once the history window has passed: the idle database gets a new head every `--grace-ms`, until the branch goes or the object is put back. Nothing is lost.

**Cause.** `Ledger::expiries` counts a damaged volume's times, though a pin keeps it from being dropped, so the head is always due.

**Not tried.** Leaving those times out while a pin blocks the volume would end it, if the pin's removal then makes the head due. Otherwise that history would never expire.

**Test.** `known-issues/carried_ledger_keeps_an_idle_database_busy.py` is expected to fail.
