# The JavaScript package committed half where Node only warns

An independent tester found it. Under `--unhandled-rejections=warn`, `none` or `warn-with-error-code`, [an older bug](bug-package-commits-past-an-error-that-nobody-caught.md) was back.

**Cause.** A first listener for rejections keeps Node from ending at them. So the package watched for the uncaught exception instead, which those modes never raise.

**Fix.** It always listens for the rejection, and stops at the first. If nobody else listens, it rejects a new promise with that error, and Node does as its options say.

**Cost.** Under `warn`, the warning is printed twice.

**Test.** `clients::failures::packages::it_does_so_where_node_only_warns_of_unhandled_rejections`.
