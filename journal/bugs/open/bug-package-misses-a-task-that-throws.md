# The JavaScript package misses a task that throws after its block (open)

It was a limit of [an earlier fix](../0.3.0/bug-package-commits-half-after-a-wrapped-error.md). A task that its block doesn't await makes a debit, and throws an error of its own. If the process outlives unhandled rejections, the debit commits.

**Fixed in part.** In Node.js each block runs in an `AsyncLocalStorage`, and a rejection from that context fails the transaction. That was once tried and left out, because of the last row below. It was taken after all, since a rollback that is reported does less harm than half a transfer.

| the block starts a task that | before | now |
| --- | --- | --- |
| writes, and throws before the commit | commits | rolls back |
| writes, waits 200 ms, and throws | commits | commits |
| writes, waits 200 ms, and ends well | commits | commits |
| only reports a metric, and fails before the commit | commits | rolls back |

**Left.** The second and third do the same until after the commit, so no package can tell them apart. Browsers don't say whose rejection they report, so there the first still commits.

**Test.** `the_javascript_package_commits_nothing_of_a_task_that_throws_unawaited` passes, and `the_javascript_package_commits_nothing_of_a_task_that_throws_after_its_block` is expected to fail.
