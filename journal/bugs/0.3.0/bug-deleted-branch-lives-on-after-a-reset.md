# A deleted branch lived on after a reset

**Found by** an independent tester. A deletion beside a reset gave 204, and the name went on taking writes.

**Cause.** The reset had put the old id in the trash, and `Trash` took that for its own success.

**Fix.** [The guard](bug-reset-overwrites-a-renamed-database.md) refuses it. `Gateway::or_on_successor` then repeats the call on the new row, unless the caller sent an id. It never answers 404, which clients take for a finished deletion.

**Cost.** One more look-up and command in that race.

**Test.** `passing_names::no_reset_undoes_a_deletion_or_a_revocation`.
