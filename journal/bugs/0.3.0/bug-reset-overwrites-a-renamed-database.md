# A reset wiped a database that had been renamed

**Found by** an independent tester. A token for the prefix `pr-` reset `pr-1` while the team renamed it to `keep`. Both calls gave 200, and `keep` lost its commits to the trash.

**Cause.** A gateway checked a token, looked a name up, and later sent a command by id. The catalog checked neither again. A row's `version` was no guard, since a rename ends in a suspend that doesn't raise `configured`.

**Fix.** `Command::Guarded` carries what the gateway found: the caller's epoch, serials and expiry, and the database's full name, id and token id. `Machine::require_guard` checks them before the inner command. `Gateway::send_command` asserts that each command of a call has a guard, so no route can forget it. A branch, copy, export or restore guards the pin on its source in the same way.

It is safe because the check and the command are one step of the state machine. A name leaves a live row only by a rename, which changes the full name, or by `Machine::succeed`, which changes the token id. A row that is merely deleted passes, and each command has its usual answer for that.

A copy of a command can meet a guard that has failed since the first copy applied. A creation whose row exists and a rename whose row has the new name pass. Any other such refusal is `OUTCOME_UNKNOWN`.

A `successor` field in the row was planned, and proved needless: the old row's token id is its successor's id. Beyond a gap in the backup a rebuild replays the bare command, since the guard's facts may lie in the gap.

**Cost.** One or two more key reads for each management command, and 409 for a call that loses such a race. It needs the cluster's version 8.

**Test.** `guards` in the catalog's state tests runs each of eleven commands after each of them. The scene `passing_names::a_reset_spares_a_branch_that_is_renamed_meanwhile` finds the old bug.
