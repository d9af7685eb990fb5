# One bad read kept a large transaction from becoming a record

An independent test of [that fix](bug-write-after-damage-wedges-a-restore.md) found it.

**It showed** when damage stopped checkpoints, and the store gave a wrong bit of a large transaction for 3 s. Nothing more was uploaded until the page server restarted.

**Cause.** To spare the store, a transaction that had read as damaged wasn't tried again.

**Fix.** It is tried again, like any other chore.

**Cost.** One that really is damaged is read every few seconds.

**Test.** The layers' `a_large_transaction_becomes_a_record_despite_one_bad_read`.
