# Pushes left other rows than an ordinary client

Independent testers found eight ways, and a generator had 18 wrong pushes in 600 programs. None gave an error.

| what showed | cause |
| --- | --- |
| a guard with `RAISE` was passed, and a skipped `REPLACE` deleted its row | the deletion of a pair ran with triggers off, unless one wrote |
| a trigger counted children that were gone, a trigger's deletion had no cascade, and a moved note lost its files | cascades were put off by a guess about later changes |
| a change by rowid reached another row | the server's rowids were taken never to fall behind the copy's |
| an upsert fired `BEFORE INSERT` with the stored row, and an unchanged one fired its key's triggers or was refused | it ran as an upsert, narrowed to its key |

**Fix.** [One rule](../../decisions/clients/one-rule-for-pushes.md) replaced the guesses.

**Test.** The engine's `pushes::keys` and `pushes::triggers`, and `clients/sync/guarded_pushes.py` with both of Turso's clients.
