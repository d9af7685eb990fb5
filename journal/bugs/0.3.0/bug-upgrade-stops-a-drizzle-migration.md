# An upgrade stopped a drizzle-kit migration

An independent tester found it. A file with one rebuild and one added column stopped half way when the gateways were upgraded, and couldn't be resumed until `finalize`.

**Cause.** An older compute ignores [the PRAGMA that switches keys](bug-each-migrate-gives-rows-to-other-parents.md). So before version 8 the gateway refused every script with a switch, even one that changed nothing.

**Fix.** The transaction opens with the keys of the first statement that needs them one way. The script is refused only if another needs them the other way. The switches are still sent, so a new compute runs each statement as before.

That still stopped drizzle-kit's file for two rebuilds, which has keys off only for the first. The last release ran it all with keys off, by the rule that gave rows to other parents. But a compute of either release keeps the children of a plain rebuild with keys on. So a script whose only changes of rows are such rebuilds opens with keys on, and needs no switch.

**Cost.** On an older compute the first rebuild has its keys checked, so an old orphan can fail it.

**Tests.** `a_rebuild_waits_for_an_upgrade_only_beside_a_statement_that_needs_keys` and `drizzle_kits_file_of_two_rebuilds_runs_during_an_upgrade`.
