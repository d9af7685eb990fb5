# Retired log disks displaced their replacements

An independent tester found it, as a gap in [the rule for names](bug-new-machines-displace-running-nodes.md).

**It showed** when two retired machines booted again, and their replacements restarted. The old folders took the names, and databases stopped with the advice to accept a loss.

**Cause.** The leader kept a name for its holder only while that ran.

**Fix.** It ignores a retired disk while the name has a disk at another address that isn't retired, running or not. The process logs why it gets no work. It doesn't end for good, since a disk that was retired by mistake may yet save a database. For that it is admitted at its replacement's address, or once the replacement is retired.

**Left.** A rebuild's census still takes each name's latest caller, so it may read the retired disk in place of its replacement, and count that one as replaced. It could skip callers by the same rule. This was read in the code, and not run.

**Cost.** To put back a disk that was replaced elsewhere takes one of those two steps.

**Test.** `leader::a_retired_disk_does_not_take_the_name_of_a_stopped_replacement_elsewhere`, in the catalog's state.
