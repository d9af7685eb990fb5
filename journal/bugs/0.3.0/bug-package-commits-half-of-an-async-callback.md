# The JavaScript package committed half of a task that its block didn't await

An independent tester found it, with `items.forEach(async ...)`. The task's first statement committed, and its second was refused.

**Cause.** The package waited for the statements under way, and looked for more just before their task resumed.

**Fix.** Waiting a turn longer would still split a task that pauses. So the transaction fails if its block returns while anything waits to go on from a statement. A statement that nothing waits for still commits with the rest.

**Cost.** None. A task that is waiting for something else when the block returns can't be seen, and its next statement fails.

**Test.** `clients::failures::packages::the_javascript_package_commits_whole_or_not_at_all`.
