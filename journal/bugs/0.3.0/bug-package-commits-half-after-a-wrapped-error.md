# The JavaScript package committed half after a wrapped error

An independent tester found it. A task that its block didn't await made a debit, and threw its credit's failure on as a new error. Nothing caught that, and the transaction committed.

**Cause.** The package compared the runtime's unhandled rejections with its statements' errors by identity.

**Fix.** Once a statement has failed, any error that nothing catches fails the transaction. Following `cause` would have missed a task that leaves it out.

**Cost.** The runtime doesn't say whose rejection it reports. So a block that has caught an error of SQL's is also rolled back if unrelated code leaks an error before the block ends.

**Limit.** A task that isn't awaited, and throws though none of its statements has failed, [isn't noticed](../open/bug-package-misses-a-task-that-throws.md). Listening from the start would let any stray rejection abort all of a process's transactions.

**Test.** `clients/node/tidewell.js`, in `clients::failures::packages`.
