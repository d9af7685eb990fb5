# Bytes that end in their own checksum passed for one another

Found by looking for the mistake of [the large transaction's manifest](../storage/bug-large-manifest-of-another-transaction-is-taken.md) in every use of a checksum. Each case was shown in a test of its crate, and none on a cluster.

**It showed** in four places.

- A log frame's header held the CRC-32C of its record, which is the same for all records. A power cut can leave a new header before the old sectors of a recycled file. If an older record of the same length lay there, the frame passed for sound.
- A page of `state.redb` that went back wasn't noticed, if it differed only in blocks of the same lengths.
- Nor was a block of a spill file that differed only in such a value.
- An import compares long values by their first KiB and a checksum. It refused a sound file, as repeating a unique key, if two keys began alike and ended in their own CRC-32C.

**Cause.** A CRC over bytes that hold their own CRC of the same kind doesn't depend on those bytes.

**Fix.** These four use `fingerprint`, which is half of a CRC-64/NVME. Frames have version 2, and those of version 1 are read as before.

The references to the store needed no change. A head is told by the id in its root. Every piece of a pack, sheet, chunk, ledger, volume, hot set or signpost has its object's nonce and its offset in its seal, in copies too.
A piece of the backup names its own key. An upload is proven by its MD5, or by its length under a key that is never used again.

**Cost.** An older release can't read the log's files. The speed wasn't measured.

**Tests.** `a_write_that_is_torn_after_its_header_does_not_adopt_a_recycled_files_record`, `a_page_that_goes_back_is_noticed_…` in the catalog, `a_block_that_goes_back_is_noticed_…` in the engine,
and `long_keys_that_end_in_their_own_checksums_are_no_duplicates`.
