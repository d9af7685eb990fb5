# A restore to damaged history stopped every later upload

An independent test of storage removed a pack that only the history used, and restored a position with records on top of it. The restore and later writes were acknowledged, and nothing was uploaded again.

**Cause.** A restore committed after a look at the target's size alone. Its checkpoint then needed the missing pack, and everything after it waited for that.

**Fix.** The page server first rehearses that checkpoint: it reads all that it will need, the ledger's volumes included, and drops what it would write. Damage refuses the restore. Reading the whole target would take minutes for a large database, and isn't needed.

**Cost.** A restore does its checkpoint's reads and computing twice, and waits for the first time. While a volume of the ledger is missing, every restore is refused.

**Test.** `a_restore_to_damaged_history_is_refused_and_uploads_go_on`.
