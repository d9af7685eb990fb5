# Dropping a table in the middle of a rebuild

To change a table, a migration tool copies it, drops it and renames the copy. With foreign keys on, SQLite's `DROP TABLE` first deletes every row, and
`ON DELETE CASCADE` then empties the tables that refer to it. Alembic and Knex count on SQLite's default of off. `drizzle-kit push` turns them off, but on another stream.
libSQL is built with `SQLITE_DEFAULT_FOREIGN_KEYS=1`, so its applications count on foreign keys being on, and these tools lose rows there.

## The first choice was wrong

551c82d knew a copy by the names that Alembic and drizzle-kit give it, and turned foreign keys off for that drop. It erred both ways. Knex has a third name, so dropping
a column deleted every child row, with no error. And a copy left by a failed migration excused a real drop: the children stayed, and the next user with id 1 got the old one's notes.

## Options

At the moment of the drop, a rebuild and a real drop can look exactly alike. An archive table is a full copy, and a rebuild may keep its copy in the client.

| option | what it costs |
| --- | --- |
| do as libSQL does | the child rows are lost, with no error |
| foreign keys off by default | every application that moves here loses its constraints, with no error |
| take a table of like shape or like rows for the copy | an archive passes, and the drop leaves orphans |
| cascade when no table could be a copy | a rebuild from a dump, or from the client's memory, loses the children |
| put the cascade off until the commit | a rebuild that commits between the drop and the rename loses the children |
| point the children at the copy | no orphans, but after a real drop they silently refer to the archive |
| refuse every such drop, as PostgreSQL does | no tool can migrate a table that has children |
| **make the drop a deferred constraint** | a real drop that SQLite would cascade is refused, and needs a `DELETE` first |

Only the last was built, in the belief that its every mistake is an error message, which [was wrong](#a-migration-that-counts-on-the-cascade). The drop runs with foreign keys off, and the commit counts the rows that have no parent under that name.

## Details

- The count is a join of our own. `foreign_key_check` fails outright when any of a table's keys lacks its unique index, and tools make indexes last.
- Imported files often have orphans already, so those from before the drop are [remembered and allowed](../../bugs/sql/bug-schema-change-trades-one-orphan-for-another.md).
- `RELEASE` commits if its savepoint began the transaction, so the engine follows the savepoints of such a transaction. A commit hook would need no such list, but can only roll back,
  where a failed deferred constraint leaves the transaction open.
- In a transaction the write lock is taken before the children are read. Reading first would bind the snapshot, and the drop would fail whenever it had to wait.

## SQLite's count of violations

SQLite counts violations up and down, and fails a statement or a commit whose count isn't zero. It never counted the orphans of a drop that ran with foreign keys off, but
filling the table again takes them from the count all the same, which hides real violations. The first mend looked at the count between statements. That missed a statement that
both breaks one key and mends another: a refill that fires a trigger, or simply a refill of a table that has a key of its own.

Checking every key of the database after any write would cost each migration a full scan, since tools record the migration's number after the drop, and old orphans would stop it.
So the authorizer lists the tables that a statement would write. Only if one is an end of a broken key are the orphans of those tables' keys counted, before it runs and at the commit.

## One statement to a stream

`drizzle-kit push` with the dialect `sqlite` has no transaction to defer to. It does say what it means: it sends `PRAGMA foreign_keys=OFF`, on a stream that closes at once. The database remembers
the schema's version at that PRAGMA. A drop is let through if exactly one table has been created since, and that table holds every parent. So someone has asked for foreign keys off, and a full copy has been made
since. The note is in memory only. If a suspend or a fail-over loses it, the drop is refused.

The real Knex 3.3.0, Alembic 1.21.0 and drizzle-kit 0.31.11 each rebuild a parent table in the clients' test.

## A migration that counts on the cascade

Keeping the children is itself a wrong answer to a migration that expects them gone. One saved the children, rebuilt the parent and put them back, and had each twice. Another made the parent anew
with other people, who got the old people's rows. Neither had an error.

| option | why not |
| --- | --- |
| run the cascade late, at the first write to a child | Knex and Alembic run several migrations in one transaction, so a rebuild and a later seed would lose every child, silently. Triggers would also fire against the wrong parent |
| refuse any statement that reads or writes a kept row | the rebuild of a child after its parent does both, and Prisma and drizzle-kit write just that |
| know a parent by its values alone | a rebuild that converts a column, as with `lower(email)` or a `CAST`, would be refused. It also takes memory for each parent |
| know a parent by the authorizer's saying that the copy read the old table | `INSERT INTO new (name) SELECT name FROM old ORDER BY name` reads it, and numbers the people afresh |
| know a parent by the text of its copy alone | a copy from before `BEGIN`, or from the client's memory, would be refused |
| **the text, and failing that the values; and no `INSERT` beside kept rows** | built |

- The text of an `INSERT … SELECT` is parsed when it runs, and nothing is read for it until a drop comes. Counting the copy's rows at once would have put cold reads into ordinary transactions.
- Parents are judged as soon as all are back, not at the commit, since the next migration may update them.
- `UPDATE` and `DELETE` of kept rows are allowed. They can't double a row, and their author expects the rows to be there.

At first every such `INSERT` was refused. But migrations for D1 put their children back with `OR IGNORE`, which had worked, and an applied migration is not edited lightly. So the late cascade runs in the one case
where it is plainly meant and loses nothing unsaved: every table that it reaches was copied before the drop, none has been touched since, and the `INSERT` is from such a copy.

Any copy counted at first. So a migration that set some children aside, and added rows from them after a rebuild, silently lost all the others. A copy now needs every row, and the columns that an action would lose.

Any table that was filled from kept rows also counted as holding them, so a second `INSERT` into a new look-up table or a full-text index was refused. Such a table now counts only if it may have the keys.

## Twins

Two cases stayed silent at first, since each has a twin that sends the same statements. But a twin shows only that both can't be served. Both can be refused, if the twin is no ordinary program.

| what is sent | one program | its twin | now |
| --- | --- | --- | --- |
| `BEGIN`, `DROP TABLE member`, `CREATE TABLE member`, an `INSERT … VALUES` of the same rows, `COMMIT` | resets its data, and counts on the cascade | rebuilds the table from rows that it holds | Refused, if the key has an action. None of the tested tools rebuilds so, a dump turns foreign keys off, and on libSQL the twin loses its children |
| a copy of `fee`, a rebuild of `member`, `COMMIT`, and later an `INSERT` of the whole copy into `fee` | puts its children back | charges every fee again, with not even a date to tell them apart | Refused. The twin adds `WHERE true` |
| the first, with an `INSERT … SELECT` from a table of the same rows | resets its data from a table of seeds | is the plain rebuild itself | Open |
| the second, with `VALUES` or a `WHERE` | puts its children back | is the application, adding a row like one that it has | Open |

The last two twins are the programs that all this is for, so no rule can refuse them.

| how to know the second case | verdict |
| --- | --- |
| refuse a rebuild beside a copy of its children | It refuses every migration that keeps a backup |
| a note of the rebuild in memory | A suspend or a fail-over loses it |
| a note in the catalog's row | It isn't written with the commit, and a branch or an export lacks it |
| **the order of `sqlite_schema`, and the rows themselves** | Built. A parent can be newer than its child with no rebuild, so the refusal also needs an exact double of the whole table. Only a bare copy of a whole table is looked at |

## No more guessing

Each of those rules brought a silent error of its own. The late cascade [reached the rebuilt table](../../bugs/0.3.0/bug-late-cascade-reaches-the-rebuilt-table.md), a count after a statement [failed it though it had run](../../bugs/0.3.0/bug-failed-insert-in-a-rebuild-keeps-its-rows.md), and [a reseed passed for a rebuild](../../bugs/0.3.0/bug-reseed-passes-for-a-rebuild.md).
So the late cascade, the matching of values, the test for doubles and the five minutes after a PRAGMA are all gone. The rule is now SQLite's rows or a refusal: a drop whose action would reach a row is refused.

The one exception is the sequence that the tools send, since refusing it would stop every one of them. These are its forms:

| tool | the copy's name | how it arrives |
| --- | --- | --- |
| Knex | `_knex_temp_alterNNN` | in a savepoint, with several migrations in one transaction |
| Alembic | `_alembic_tmp_T` | the `CREATE` commits before `BEGIN`, and a key may be cast |
| Prisma | `new_T` | in its caller's transaction, where its PRAGMA does nothing |
| drizzle-kit's push, Payload | `__new_T` | a stream for each statement |
| Django over HTTP | `new__T` | the same, with no PRAGMA |

One plausible program makes the exception wrong: it saves the children, sends the sequence, and puts them back in a later transaction. So a table that the cascade would have emptied must have a key of its own, [but for Alembic and Knex](../../bugs/0.3.0/bug-alembic-is-refused-and-its-cure-fails.md).
A plain `INSERT` then fails, and `OR IGNORE` and `REPLACE` give SQLite's rows. That key was to be demanded at the drop. It is demanded at the commit, since a migration may empty the child itself, and tools make indexes last.

A program that puts the children back later and leaves out their own keys still doubles them, unless it has [saved them so in a table](../../bugs/open/bug-saved-children-are-doubled.md). Its `INSERT` has the bytes of an application's next row, so only dropping the exception would stop it.

Keys with no action need no exception, since no row changes. Simply deferring them [gave their children to a reseed](../../bugs/0.3.0/bug-reseed-takes-the-children-of-a-key-with-no-action.md), so there values are still compared, though only to refuse.

SQLite's count is no longer second-guessed either. A patch makes it skip the keys to a dropped name, so it neither adds nor subtracts for them, and the join at the commit is their only judge.
