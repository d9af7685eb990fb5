# Django's migration stopped half way

An independent tester found it. Over HTTP, its rebuild of a model with children was refused, and every later run failed on the copy that it had left.

**Cause.** Outside a transaction, a drop needed a recent `PRAGMA foreign_keys = OFF`, which is not sent there.

**Fix.** Such a drop now needs a whole copy under the tool's name for it, and no PRAGMA. [Dropping a table](../../decisions/sql/table-rebuilds.md#no-more-guessing) has the design.

**Cost.** A copy under another name no longer counts outside a transaction.

**Test.** `rebuilds::a_tools_rebuild_goes_through_on_separate_streams`, in the engine's tests.
