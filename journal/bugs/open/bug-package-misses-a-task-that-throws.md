# The JavaScript package misses a task that throws unawaited (open)

It was a limit of [an earlier fix](../0.3.0/bug-package-commits-half-after-a-wrapped-error.md). A task that its block doesn't await makes a debit, and throws an error of its own. If the process outlives unhandled rejections, the debit commits.

**Cause.** No statement fails, and the runtime doesn't say whose rejection it reports.

**A failed attempt.** A copy of the package ran each block in an `AsyncLocalStorage`, and failed the transaction at a rejection from that context. It ran on Node.js 20 against a real cluster.

| the block starts a task that | as it is | the attempt |
| --- | --- | --- |
| writes, and throws before the block ends | commits | rolls back |
| writes, waits 200 ms, and throws | commits | commits |
| writes, waits 200 ms, and ends well | commits | commits |
| only reports a metric, and fails | commits | rolls back |

The second and third do the same until after the commit, so no package can tell them apart. The attempt makes the outcome depend on timing, fails the last program, and needs a module that browsers lack. It was left out.

**Test.** `clients::failures::packages::the_javascript_package_commits_nothing_of_a_task_that_throws_unawaited` is expected to fail.
