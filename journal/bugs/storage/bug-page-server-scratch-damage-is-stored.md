# A flipped bit in a spool was stored

An independent test of storage flipped one bit in a page server's spool during the checkpoint of a large commit, and in a gateway's during an import. Both succeeded, the sound upload was deleted, and the page was damaged for good.

**Cause.** A spool gave back whatever the disk did, and the block that took the entry got a fresh seal.

**Fix.** Spools and a survey's keys now share one `Scratch` file type, which follows each piece with a CRC of its bytes and its place. A mismatch is `Error::Scratch`: the checkpoint starts again from the upload, and the import is refused.

**Cost.** 4 bytes and two CRCs for each page.

**Test.** `a_page_that_is_damaged_in_its_spool_is_not_stored`.
