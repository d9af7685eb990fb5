# Another program's PRAGMA ended the guard against cascades

[The journal](../../decisions/sql/requests-for-protection.md) had it as a limit of the clients. Under a shared token, one program's `foreign_keys = ON` let the deletes of another cascade, though that one had sent `OFF`.

**Cause.** Any `ON` outside a transaction ended the note.

**Fix.** An `ON` covers only its own stream. [The guard](../../decisions/sql/requests-for-protection.md#the-guard-fails-closed) has the design.

**Cost.** A handwritten lone `OFF` and `ON` leave the token's cascades refused until `PRAGMA tidewell_allow_cascades`.

**Test.** `gateway::protection::one_programs_keys_stay_off_when_another_with_its_token_turns_its_own_on`, and `protection::no_name_read_or_other_program_lifts_the_guard_against_actions`, in the engine's tests.
