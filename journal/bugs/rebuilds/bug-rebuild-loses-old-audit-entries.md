# A rebuild lost audit entries of any age

An independent test of the operator's tools found it. 73f3dc6 has it too.

**It showed** when tokens were made, no row changed afterwards, and the catalog was lost. The tokens went on working, and the record of their making was gone.

**Cause.** No audit entry set off a backup, so that a call that changes nothing would ask nothing of the store. But making a token and exporting change no row either.

**Fix.** The entry of a call that has succeeded sets off a backup. A refused call's is still saved with the next change, or a call that changes nothing would get `OUTCOME_UNKNOWN` in an outage of the store.

**Cost.** At most one write to the store a second, while such calls are made.

**Test.** `catalog_recovery::names::the_record_of_a_new_token_is_backed_up_though_no_row_changes`.
