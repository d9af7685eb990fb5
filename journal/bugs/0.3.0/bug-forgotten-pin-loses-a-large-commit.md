# A forgotten pin loses a large commit

Found by an independent tester.

**How it showed.** Two catalog members came back on disks from just before a large transaction's pin. A sweep took its objects, and its commit was acknowledged all the same.

**Cause.** The fence assumes that commits depend only on `Switch`. A large transaction's objects were guarded by a pin alone, and so was a restore's history.

**Fix.** A commit depends only on what is fenced, witnessed or written in an object's name.
Every upload now has its position in its id, as those made without a catalog had. Sweeps spare it until that position is decided.
Before a restore's record goes out, the compute has two log nodes sync a note of how far the catalog has come, and then reads the pin back. A catalog that forgets it later is found to be behind, and the rebuild pins all history.
The first attempt waited for the backup instead. A scene showed that restores then stop whenever the backup does.

**Cost.** An abandoned upload stays until the next commit is uploaded, or the database suspends. A restore waits for one more sync.

**Test.** `a_large_transaction_outlives_its_forgotten_pin` and `a_catalog_that_forgets_a_restores_pin_is_rebuilt`.
