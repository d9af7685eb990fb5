# After an upgrade of the C library, a node could not start again in place

An independent tester found it. The node logged `can't start again: Permission denied`, and ended.

**Cause.** A Landlock rule binds an inode. The node could execute only the loader that it had started with, and a package manager renames a new file into that one's place. A compute's crash handler uses the same `exec`.

**Fix.** The rule covers the loader's folder. That opens nothing more, since the loader already runs any program that can be read, and seccomp forbids new processes.

**Test.** `it_runs_a_loader_that_an_upgrade_has_replaced`.
