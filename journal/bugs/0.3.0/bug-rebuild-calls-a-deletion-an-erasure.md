# A rebuild told the operator to erase a deleted database

An independent tester found it. The backup had a database in the trash, and lacked its undeletion and a second deletion. The report named an erasure, and said to repeat it.

**Cause.** One kind of note stood for both calls, and the rebuild guessed from the row which it was.

**Fix.** An erasure from the trash has a note of its own.

**Cost.** None.

**Test.** The scene `lost_decisions::only_an_erasure_is_reported_as_one`.
