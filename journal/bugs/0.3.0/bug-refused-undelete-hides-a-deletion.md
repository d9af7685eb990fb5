# A refused undelete hid a deletion from a rebuild

An independent tester found it. After a rebuild from an older bucket and `--keep-tokens`, the deleted database's token worked, and the report didn't name it. So did that of a branch that was reset and then deleted. Reading found a third way: an expiry that the backup lacked had run out.

**Cause.** Notes recorded what commands asked for. So a refused undeletion seemed to follow the deletion, and an expiry left no note. After a reset, the deletion was noted under an id that the backup lacked.

**Fix.** Notes now come from [what each op did](bug-refused-call-takes-effect-beyond-a-gap.md). Any op that takes a database out of use is a deletion, unless it hands the tokens on. If the database had another's tokens, a second note names those, and a rebuild revokes them in whichever row has them.

Revoking whenever the backup lacks a deletion or a reset was rejected. It would end the tokens of every preview that had merely been reset.

**Cost.** One note for an expiry, and one more for a database that has been reset. A refused deletion no longer costs its database's tokens.

**Tests.** The scenes `lost_decisions::a_refused_undeletion_hides_no_deletion`, `nor_do_resets_before_it` and `an_expiry_that_has_run_out_is_a_deletion`. `a_branch_that_was_reset_and_undeleted_keeps_its_tokens` checks the other side.
