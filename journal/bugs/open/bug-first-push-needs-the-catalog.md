# A copy's first push needed the catalog and the store

An independent tester found it. It got 503 in an outage of the catalog, though plain SQL committed. That came with the guard against pushes into namesakes.

**Cause.** A first push listed the trash, and read a namesake's marks from the store.

**Fix.** The catalog notes in a row, as it gets its name, whether another database has had that. If none has, the primary tells a copy without a mark the mark 0, and the gateway looks nowhere. The gateway's own route can't say it, since that may still be the earlier database's.

A copy's first download reads the namesakes. If none has a mark, it clears the note. They have lost the name, so none can get a mark under it later, and the command is refused if the row has been renamed since.

**Cost.** A creation looks up two more keys. A first download waits up to 5 s for namesakes. Where one has been pushed to, a first push still waits for the catalog and the store, since only they can tell it from an old copy's. A database that got its name under 7bae59b3 has no note, and no guard, as in that release.

**Test.** `a_first_push_needs_no_catalog_unless_a_namesake_has_been_pushed_to`. `a_first_push_needs_no_catalog_even_if_a_namesake_has_been_pushed_to` is expected to fail. Both copies send only the reading of their mark, so to answer the new one unchecked would let the old one in.
