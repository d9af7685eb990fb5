# The JavaScript package committed past an error that nobody caught

An independent tester found it. A block sent a debit and a credit without awaiting them, and awaited a third statement. The credit failed, the program logged that, and the debit committed.

**Cause.** The package took an error for caught if it came before the block returned.

**Fix.** It watches each statement's promise, and all that are chained to it. One that has failed with no handler ends the transaction.
That alone misses an `async` callback, whose `await` is a handler. So after a failure the package also listens for the runtime's report of that same error.

**Cost.** A transaction in which a statement has failed waits one turn of the event loop before it commits.

**Test.** `clients::failures::packages::the_javascript_package_commits_whole_or_not_at_all`.
