# Pods that came back on retired disks never worked

An independent tester found it.

**It showed** when a role was scaled down, its nodes were retired, and it was scaled up again. The pods got their old claims, and were never ready.

**Cause.** A node on a retired disk waited for ever.

**Fix.** A node whose first answer from the leader shows its disk retired takes a new id, and starts again. A log node first waits until no row needs its records, so a disk that was retired by mistake can still save a database. One that is retired while it runs stays so. So does one that has found commits past a rewind, since a scene showed that the restart wiped out its report. Having the chart delete claims would let a mistaken scale-down destroy log disks.

**Cost.** None.

**Test.** The scene `node_names::a_node_that_starts_on_a_retired_disk_comes_back_as_a_new_one`.
