# A late copy of a refused call could take effect

**Found by** an independent tester, by reading. It was never seen on a cluster. An erasure that got `PROTECTED`, or a rename that got `NAME_TAKEN`, could apply once the obstacle had gone.

**Cause.** A gateway sends a command again if it gets no answer, and the first copy can come last. `Delete` named no version, and a refused rename left its version current.

**Fix.** An erasure by name sends `Erase`, which the end of the protection supersedes. A rename that is refused for its name supersedes its own copies.

**Cost.** An erasure beside a change of settings can get 409.

**Test.** `guards::a_late_copy_of_a_refused_call_is_refused_too`. It covers the catalog's verdicts, and not the gateway's choice of command.
