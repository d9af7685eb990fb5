# A damaged ledger in a head stops that database's uploads

This is open. It is what remains of a find by an independent test of storage, in which such a database stopped its neighbours too.

**It shows** after one flipped bit in the ledger at the end of a head. The database answers and commits, but nothing more of it is uploaded, so its commits stay on the log nodes until the object is put back.

**Cause.** Each head is drafted from the last one's ledger, which lists the past epochs, the objects that the database owns, and its garbage. The head has the only current copy.

**Considered, and not built.**

- Starting an empty ledger. The next sweep would take the history, and packs that branches use, for strays, and delete them on the word of one bad read.
- Using an earlier head's ledger. Earlier heads are deleted after the grace time, and lack the latest objects.
- Carrying the damaged ledger along as an unreadable volume, as a damaged volume is. That looks right, but it is a new stored format, and expiry, loans and usage would each have to do without the list of owned objects.

**Test.** `storage_faults::lost_objects::a_database_whose_ledger_is_damaged_still_uploads_its_commits`, which is expected to fail.
