# A table's name ended the guard against cascades

An independent tester found it. After a lone `PRAGMA foreign_keys = OFF` and the creation of a table named `__new_…`, a `DELETE` cascaded. It also did if the request had read the PRAGMA back.

**Cause.** The name was taken for drizzle-kit's push, and any statement counted as a use of the setting.

**Fix.** Only a write counts as a use, and only the whole sequence ends its note. [The guard](../../decisions/sql/requests-for-protection.md#the-guard-fails-closed) has the design.

**Cost.** A push that fails half way leaves its token's cascades refused until `PRAGMA tidewell_allow_cascades`.

**Test.** `protection::no_name_read_or_other_program_lifts_the_guard_against_actions`, in the engine's tests.
