# The JavaScript package read outside its transaction

An independent tester found it. A block caught a broken constraint, a proxy lost one request, and the block's next query missed its own debit.

**Cause.** After an error the driver asks whether its transaction is open. It hides the loss of that request, and forgets its baton. The package saw only an error of SQL's.

**Fix.** After each statement, the package stops unless the driver is still in its transaction. That field isn't public, so the package also stops if it is missing.

**Cost.** None.

**Test.** `clients::failures::packages::the_javascript_package_commits_whole_or_not_at_all`.
