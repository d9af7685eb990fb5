# `each migrate` gave rows to other parents

An independent tester found it. A script turned keys off and on again, and then replaced a parent by other rows. They got the old parents' children.

**Cause.** The gateway ran such a script wholly with keys off, and had a rule of its own that took any `INSERT` for a copy.

**Fix.** Each statement runs with the keys that its script asked for, by a PRAGMA that the engine obeys inside a transaction. Only the engine judges drops. The shell's rule for D1's dumps was read too: it lets a drop run with keys off only while no key has an action, and checks all keys before it commits.

**Cost.** An older compute would ignore that PRAGMA, so a script that [needs both states](bug-upgrade-stops-a-drizzle-migration.md) is refused until the cluster is at version 8.

**Test.** `each::a_script_breaks_no_foreign_key_where_it_has_them_on`.
