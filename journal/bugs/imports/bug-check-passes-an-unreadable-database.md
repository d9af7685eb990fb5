# A check passed a database that could not be written

Found by an independent test of storage. With one bit flipped in a directory sheet or the ledger, the check said "sound", and the next upload failed for good.

**Cause.** It read only the groups' blocks.

**Fix.** `Audit` also compares the directory and the wake set with the groups, and reads the whole ledger, the history that it lists, and the signposts.

**Cost.** A check reads all the stored bytes, and not only the newest pages.

**Test.** `damage_to_a_sheet_the_ledger_or_the_history_is_found`.
