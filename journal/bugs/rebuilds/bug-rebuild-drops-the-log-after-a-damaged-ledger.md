# A rebuild dropped the log that followed a head with a damaged ledger

It was found by reading, while [a branch's packs](bug-rebuild-sweeps-packs-that-no-chosen-head-has.md) were being fixed, and a test then showed it.

**It showed** when the backup's head of a database had a damaged ledger, and a later wake's commits were only in the log. The report said that its head was missing. But the database answered, without those commits, and its next write made that final.

**Cause.** Page servers have learned to [go on from such a head](../storage/bug-damaged-ledger-stops-its-uploads.md). The rebuild still refused it, and with no head it follows no log.

**Fix.** The recorded head is a candidate with the same stand-in ledger that a page server gives it. The damage is still reported. A head that the backup doesn't name is still refused, since only its ledger's seal shows that it is one.

**Cost.** None.

**Test.** `catalog_recovery::heads::the_log_is_followed_from_a_recorded_head_whose_ledger_is_damaged`.
