# A script conflicted over what it was not told

An independent test of the SQL engine found it. A concurrent transaction ran an `UPDATE` as a `sequence`, and conflicted when the number of
matching rows changed.

**Cause.** Its digest took in columns and counts, though a script's answer has none.

**Fix.** A script's statement is bound only to its success or its error.

**Cost.** Nothing that matters.

**Test.** `snapshots::a_script_is_bound_only_to_its_success`, in the engine's tests.
