# A replica read another value in an added column

An independent tester found it. In older rows, a replica read another value than the server in a column that was added with a default such as `0.00`, as text or with no type.

**Cause.** Such rows hold no value, and libSQL reads the default by [an older rule](../0.3.0/bug-import-changes-an-added-column.md).

**Fix.** If a replica would read its default otherwise, `ADD COLUMN` also stores the value in each row, with triggers off. An import does the same for a file from a newer SQLite.

Respelling the default would need no rewrite, but tools compare a table's definition with their own.

**Cost.** Such a statement rewrites its table, within the limits of a transaction. It is refused if that would fire a temporary trigger, or [change another value](../0.3.0/bug-stored-default-converts-other-columns.md). A quoted default or a numeric type avoids both. A rewrite of over 16 MB also [stops `libsql-experimental`'s replicas for good](../open/bug-sqlalchemys-replica-stops-after-a-few-writes.md), as a trial with 20 MB of rows showed.

**Rows that stay as they are.** That is so if the column was added before 0.3.0, or if an import can't rewrite them. `UPDATE t SET c = c` mends them, but also converts any value that doesn't fit its column's type. The server can't do that unasked: it would be a commit that no client made, perhaps past a size limit. Nor can it change just a replica's pages: longer rows split them, and no later commit's pages would fit.

So a new replica of such a database is refused, with that statement in the message. Its first file has every page, so the gateway looks for short rows in pages that it holds already, and reads nothing more. It walks only the tables that have such a default. The schema alone would not do: a table that was created with the default has no short rows, and nothing could lift the refusal.

**Replicas that exist already** meet such rows if they began before 0.4.0, or if a restore brings them back. A pull has only the changed pages, which don't name their table, so a search in each pull would read that table each time. But no statement makes such rows. So a gateway searches once, remembers the position, and searches again only if a commit since has no record of its pages, as a restore hasn't. A first file counts as a search.

It judges the newest state, and not the pages that are sent. A refusal of those would last for ever, since a stop's frames never change.

| what meets it | what happens |
| --- | --- |
| a restore or a large transaction | another search. The replica takes every page then anyway |
| a restart, or another gateway | another search: the schema, and any table with such a default |
| an erasure, a reset or a rebuild | the finding is kept by id and history, so it applies to no other |
| tokens and budgets | it follows the token's check, and takes a team's turn at pulls. A gateway keeps 131,072 findings |

Each new position costs one more question to the page server. A finding in the catalog would save the search after a restart, but takes a new command. A refused replica still reads its own file, which no server can prevent.

**Tests.** The engine's `added_columns::*`, `added_columns::nor_does_an_import_of_a_newer_file` in those of transfers, and `local_copies::added_columns`.
