# A flipped bit in a compute's spill file was committed

An independent test of storage flipped one bit in the file of a large transaction's pages, and in a journal that `ROLLBACK TO` read. The commit was acknowledged with one value silently wrong.

**Cause.** `SpillFile` had no checksums, and a page's own was first computed after it had been read back.

**Fix.** `SpillFile` keeps a CRC in memory for each 4 KiB, so the write buffer, journals, sorts and temporary tables are all covered. A write to part of a block checks the block first. A mismatch is an I/O error, which ends the transaction.

**Cost.** About 0.3% of a spilled file's size in memory, and reads of whole blocks.

**Test.** `a_transaction_whose_spilled_pages_are_damaged_does_not_commit` and `a_damaged_journal_ends_the_transaction_that_rolls_back_to_it`.
