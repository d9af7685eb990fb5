# A migration changed a database outside its prefix

**Found by** an independent tester. A database was renamed out of the prefix before its turn, and still lost a table.

**Cause.** A visit followed a renamed row without asking whether it was still selected.

**Fix.** `Gateway::visit` asks, for queries too. A rename stops the computes first, so nothing runs under the old name afterwards.

**Cost.** None.

**Test.** `migrations::a_database_that_is_renamed_out_of_the_prefix_is_left_alone`.
