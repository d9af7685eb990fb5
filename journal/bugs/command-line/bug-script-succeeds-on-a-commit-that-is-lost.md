# A script succeeded on a commit that was lost

An independent test of clients' records under faults found it. Its `INSERT OR IGNORE` saw another's commit, which never became durable, and it was
answered with success.

**Cause.** A result stood once its own commits were durable, and a script has one result.

**Fix.** A script leaves a mark for what it saw after its last commit, which must be durable like a commit's.

**Test.** `streams::a_scripts_result_depends_on_what_it_saw_after_its_last_commit`, in the engine's tests.
