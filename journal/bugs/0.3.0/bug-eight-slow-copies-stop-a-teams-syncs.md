# Eight slow copies stopped a team's syncs

Found by an independent tester. While eight devices slowly fetched their first copy, every other first sync of the team got 429.
Eight slow exports did the same to its imports and exports.

**Cause.** One permit stood both for building a spool and for keeping it until its last byte was read.

**Fix.** The turn ends when the spool is built. The spool counts by its bytes against the team's share of the free disk, and each
reader's chunks against a share of memory. Readers that shared a spool had paid for no memory at all.

**Cost.** More spools on disk at once. A gateway serves 170 large pulls of a team at once, and reads 1 MiB ahead for each, not 4.

**Test.** `isolation::answers::slow_downloads_keep_no_turn_at_preparing_one`.
