# One rule for pushes

## The problem

For three releases a push could store wrong rows with no error, and each fix was one more guess. [The last eight](../../bugs/clients/bug-pushes-leave-wrong-rows.md) had three roots. The server put off or quieted a change's effects. It chose among a change's readings by what a trigger writes. And it took the copy to have the server's rows.

## The rule

Each change runs at once and in order, as `INSERT OR ABORT`, `UPDATE OR ABORT` or `DELETE`, with triggers and actions on. The server is then an ordinary client, and can differ only where it runs another statement than the program did. A push loses four things:

| lost | matters | so |
| --- | --- | --- |
| the `OR` clause | only at a conflict | `OR ABORT` refuses at any |
| an upsert's tried values | only to a `BEFORE INSERT` trigger | it runs as an `UPDATE`, and is refused unless the copy has run that trigger as the server would |
| whether a deletion was a `REPLACE`, or a replayed upsert | to triggers and children | it is refused where any exist that could tell |
| which row the program meant | once the copy lags | a change that meets the push's own effects is skipped, narrowed or refused, and so is one by rowid where the server removes or keeps rows |

An independent study argued this, and ran a model of it in a proxy. It rejected running every reading, since an upsert's can't be listed, and allowing only some shapes of trigger.

## Knowing what the effects have reached

| option | outcome |
| --- | --- |
| SQLite's pre-update hook | Read, not built. Compiling it in adds an instruction to every `UPDATE`, in programs that claims and look-ahead read. It names neither the columns that are set, nor whether a trigger or an action is the cause |
| reading each change's row before the first runs | On paper. It needs no hook, but a large push's later pieces aren't known yet |
| a patch that calls the host from a trigger's or an action's program | Taken. It adds no instruction unless a push is running, so other writes pay one test of a pointer as they are prepared |

## Where it departs from the model

- **A key that comes back** is refused anywhere later in the push, and not only at once. Otherwise an upsert's stale reference can't be told from one to the new row. But it is allowed once the copy has made all of the action's writes itself, so a copy with its keys on can use an `INTEGER PRIMARY KEY` again.
- **Stale values outlast the push,** in the receipt, until the next pull. Without that, a second Save after a push was refused beside `WHEN new.updated_at = old.updated_at`, or beside a version counter.
- **A kept parent's children** stay guarded for the whole push, and not for one change.
- **A trigger that skips inserts is always muted.** The model's generator found one wrong push in 2,000 new programs. A pull had replayed an upsert, the copy's own `RAISE(IGNORE)` had skipped the insert, and the push was a plain deletion. Refusing every deletion in such a table would have stopped far more. A copy that has the real trigger already keeps it until that page of the schema changes.

## What it costs

A trigger's `INSERT OR IGNORE` that meets a conflict refuses the push, though many counters are written so. Dropping `OR ABORT` would store a program's `REPLACE` with the wrong effects, in silence. The cure is on the server, and strands nothing.

Two cures are gone: setting the children's references again after a parent's `REPLACE`, or after a change of its key.

## Fixes that were not taken

| bug | why not |
| --- | --- |
| an insert overwrites another client's row with the same key | A refusal would stop every upsert, which has the same bytes. A setting for it would be a feature |
| a dump or a copy has a full-text index's deleted words | A dump could be merged in a scratch file, but the same token can select the words or pull them. Closing all three needs a token that may read and not sync, which is a feature |
| `libsql-experimental` fails after a restart at a generation's start | It loses nothing and says so, and a second pull recovers. The cure changes the catalog's protocol |
