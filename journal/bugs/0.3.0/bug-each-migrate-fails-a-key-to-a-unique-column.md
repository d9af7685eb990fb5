# `each migrate` failed a key to a unique column

An independent tester found it. A valid file of drizzle-kit's failed with "foreign key mismatch".

**Cause.** The gateway checked the keys right after a rename, before the unique index was back.

**Fix.** [That check is gone](bug-each-migrate-gives-rows-to-other-parents.md). The engine's needs no index.

**Cost.** None.

**Test.** `each::each_statement_has_the_keys_that_its_script_asked_for`.
