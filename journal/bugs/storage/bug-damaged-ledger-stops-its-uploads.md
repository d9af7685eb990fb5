# A damaged ledger in a head stopped that database's uploads

It is what remained of a find by an independent test of storage, in which such a database stopped its neighbours too.

**It showed** after one flipped bit in the ledger at the end of a head. The database answered and committed, but nothing more of it was uploaded, so its commits stayed on the log nodes until the object was put back.

**Cause.** Each head is drafted from the last one's ledger, which lists the past epochs, the objects that the database owns, and its garbage. The head has the only current copy.

**Fix.** The next head starts a new ledger from what the damaged head itself uses, and carries the damaged ledger as its first volume. The rules for a damaged volume then keep everything: no history expires, and
no stray is swept, until all that it can list has expired with no pin on it. Each upload tries to read it again, and merges it if it can, so a bad read or an object that is put back loses nothing.
Positions from the damaged head's checkpoint on can be read, branched and restored, and a rebuilt catalog accepts the later heads.

**Rejected.**

- An empty ledger. The next sweep would take the history, and packs that branches use, for strays.
- An earlier head's ledger. Earlier heads are deleted after the grace time, and lack the latest objects.
- A second copy in each head. It would double every ledger, and help no head that is stored already.

**Cost.** While it is carried, each upload makes one more read, history can grow to twice its window, or for as long as an older branch lives, and the ledger's list of objects stays in the head. No field changed: a carried
volume is one that doesn't start its object.

**Tests.** `storage_faults::lost_objects::a_database_whose_ledger_is_damaged_uploads_its_commits_and_keeps_its_history`, `history_whose_ledger_is_damaged_expires` and
`catalog_recovery::heads::a_rebuild_takes_the_heads_that_follow_a_damaged_ledger`. The layers' random model also damages ledgers
and puts them back. It found objects left over in copies. The first guess was miscounted sizes, and the next that the old ledger's garbage was forgotten, and both were mended. What remains is that the objects of a
ledger that expires unread are left to sweeps, which take those that a copy got from its source only once its own generations have passed the source's.
