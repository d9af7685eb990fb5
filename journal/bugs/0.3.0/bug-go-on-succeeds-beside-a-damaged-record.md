# `nodes go-on` succeeds while a writer still waits

Found by an independent tester.

**How it showed.** A commit's only good copy was on a silent node. `go-on` reported success, the database went on waiting, and its refusal blamed slow disks.

**Cause.** The leader guessed from the rows who waits for whom, and no row shows a writer's audit.

**Fix.** While a log node is dead, the leader asks the computes whom their writers await before it lists the nodes. The refusal names the nodes too. The database still waits, since the silent node has the only copy.

**Cost.** One call to each compute for such a list. It needs version 8. A compute that doesn't answer in 0.2 s is left out.

**Test.** `going_on_fails_while_a_writer_waits_for_the_only_good_copy`.
