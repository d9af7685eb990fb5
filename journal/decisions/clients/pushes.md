# A push is a list of changes, and a mark never goes back

Turso's sync sends a copy's changes as an ordinary batch, and Tidewell ran it as one. An independent tester found eight bugs in that. The engine's `session/push/` now recognises the form, and stores a push whole and once, or not at all.

Release 0.4.0 [fires triggers only on the server](triggers-fire-only-on-the-server.md). That replaced the section on triggers below, and the actions that followed a changed key.

Release 0.5.0 runs every change at once, by [one rule](one-rule-for-pushes.md). That replaced the next section too.

## No effects, until the end

Triggers and the actions of foreign keys are off, and keys are deferred. SQLite has a flag for the actions, but a key keeps the trigger that it has once built, and returns it in spite of the flag. So a patch sets the flag and clears those.

Programs rely on a cascade on the server, since a copy has keys off. So a push notes each *departure* of a row from a key, and each reference that it sets. All actions run at its end, children's tables first, and otherwise in order. Until then the server's rows are the copy's, so every change finds its row.

If a key came back, each child must be shown to be the old holder's or the new one's:

| the push last set the child's reference | the child |
| --- | --- |
| after the departure, to another value or while a row had the key | stays |
| never, and either row changed its key | gets the action |
| never, and the key was deleted and inserted, as by a `REPLACE` | is in doubt |
| in any other way | is in doubt |

A deletion that the insert of its key follows at once is an update, if [a pull may have made the two of an upsert](../../bugs/open/bug-upsert-of-a-parent-is-refused-after-a-pull.md).

One doubt refuses the push. Setting the reference again always settles it. The first design guessed instead. It took all but the next integer for a `REPLACE`, and moved children at once, and two testers broke that in five ways.
A key with no action changes no row, so its children go to whichever row has the key at the commit, as they do in the copy.

Acting on every orphan instead would delete an import's old ones, and silently drop a pushed child whose parent another client had deleted. SQL that an application's `transform` has put in a change's place gets no action, unless it has the client's own form. Its orphans fail the commit.

## Triggers

The rule: a change is stored only with the effects that the server's triggers give it. Trusting the copy failed, and so did [counting](../../bugs/clients/bug-push-lacks-effects-of-triggers.md).

A push doesn't label its effects. If it has no change that a trigger could have made, nothing can be doubled, and the server fires its triggers. Otherwise it relies on what both clients were seen to do: a cause and its effects are adjacent, in some order. The cause is rehearsed with triggers on, and changes *n* rows. The next changes are rehearsed with triggers off until they have changed *n* too. That *group* is stored only if it holds the cause and leaves the same rows. A change that begins no group is a direct write, and one that has triggers [is refused](../../bugs/clients/bug-missing-effects-stop-a-lone-copy.md), unless they only note the time.

- **Volatile values** are found by experiment. If only values differ, the cause runs again with other random numbers and a later clock, up to 36 times, and the columns that [keep changing](../../bugs/clients/bug-push-overwrites-a-total-of-today.md) are left out. Looking for words in the schema took `current_balance` for a clock, and gave up whole rows.
- **Unnamed rows.** SQLite's hook misses tables without rowids, and a `DELETE` with no `WHERE`. Its count of changes doesn't, and those rows are read by the group's keys.
- **Order.** An update of the cause's own row runs after the cause, since clients [send it too early](../../bugs/0.3.0/bug-push-loses-a-triggers-update-of-its-own-row.md).
- **Upserts** are sent as setting every column, so they are narrowed to the columns that differ.
- **Readings.** A push doesn't say how its cause ran. So a group stands if any of these reproduces it: an upsert that also set unchanged columns, a `REPLACE`, or keys on. [Two more readings](../../bugs/clients/bug-lone-copy-is-refused-for-good-by-its-triggers.md) stored stale effects, and were undone. The figures below were taken with them.
- **Times.** A column that triggers only [set to the time](../../bugs/clients/bug-same-change-on-two-devices-stops-a-copy-for-good.md) is never missing, and is stale only [where it had no time](../../bugs/clients/bug-push-stores-a-time-that-only-its-copy-set.md).
- **Guards.** A trigger that writes nothing can double nothing, so it [fires on the server](../../bugs/0.3.0/bug-push-skips-triggers-that-refuse.md).
- **Pieces.** In a database with triggers, each piece of a large push waits for the next.
- **Strays.** A trigger may have fired only in the copy, and its effect then looks like a direct write. So such a write is refused beside a cause that could have made it and didn't, if it overwrites a value, or if the cause found the server's row missing, changed already, or in the way of its insert. A trigger whose `WHEN` fails by the change's own values could not have fired. Refusing every such write would bar an application that logs into its triggers' log.

Comparing whole tables would scan them. Always dropping possible effects and firing would lose direct writes. The first design let each effect claim any later change, and never looked at what was stored.

What stays has the bytes of a correct program:

| a push that is wrong | its correct twin |
| --- | --- |
| a client has lost an effect with a random value, and a direct write stands in its place | the cause with its effect |
| a trigger inserted or deleted a row only in the copy, by a value that another client has changed to a third one | a cause with no effect, and a direct write |
| a client has lost the effects of a deletion, and inserts that key again | a `REPLACE` |
| a pull has fired an unpushed write's trigger again | the cause, its effect, and a direct write |
| a total that grows with the clock lacks another client's part | the same write, made earlier by a copy that had pulled |
| a parent is deleted and its key used again, before a pull | an upsert before that pull |

In a table without rowids, a new row under another key than the trigger's passes for one with a random key.

`pushes::random` compares random programs with plain SQLite. It found that a group could take in a neighbour in place of an effect. Of 100 random programs with triggers, `pyturso` had one refused, for a stray. `@tursodatabase/sync` was refused where it had lost an effect. No stored row differed from the copy's.

### Simpler rules

Each tester found another sound push that was refused, so three simpler rules were built. `clients/sync/random_pushes.py 1000 1400 direct` ran 400 programs under each, in one or two of `pyturso`'s copies.

| rule | sound programs refused | wrong counts stored |
| --- | --- | --- |
| trust the copy's effects | 0 | 9 |
| check groups, and allow every stray | 0 | 1 |
| refuse every stray | 33 | 0 |
| the rules above | 23 | 0 |

539cc4a7 failed 124 of them. No rule that goes by the push and the server's rows can have two zeros. Under `WHEN old.n < 100`, one copy with a stale row fired the trigger. Another pulled, made the same update, and then wrote what the trigger would have. With `pyturso` both sent the same changes and mark to the same rows, for an insert and for an update. So each stray is either stored wrongly or refused wrongly. An insert is stored, since it overwrites nothing.

The position that a copy has pulled would tell them apart, and no push has it. A row for `turso_cdc` in the pulled `sqlite_sequence` was tried as a carrier, and neither client numbers its changes by that.

Without direct writes, 539cc4a7 failed 130 of 400 programs, and 10 of 1,600 are still refused. In seven, a `BEFORE INSERT` trigger logged values that an upsert only tried, which made a stray. Three had a statement that changed nothing after a replayed upsert. These runs had [an attempt at such upserts](../../bugs/open/bug-upsert-of-a-parent-is-refused-after-a-pull.md) that was then undone.

## Tables without a key

The first design allowed a change by rowid if it hit a row that the client had inserted. That is wrong with two inserts: if another client's row came first, the rowid of the second names the first.

Others' inserts only ever put the server's rowids ahead. So the two sides are level if the server's table was empty, or once the copy names the rowid that its latest insert got. Only then does a change by rowid stand, which still lets a copy clear a table.
The doubt must outlast a suspend, so it is a row in the marks' table. No push shows a rowid that was used again after another client's deletion.

## Repeats

A push names its last change, but not its first. Let *stored* be the client's mark under the write lock.

| the push's mark | what happens |
| --- | --- |
| of an earlier generation | It is refused |
| not above *stored* | It succeeds, and doesn't run |
| above it, in the same generation | It runs if this primary saw the client read *stored* before the push arrived, or if [the receipt](../../bugs/open/bug-upgrade-fails-a-push.md) shows that it is no retry. Nor may it have more changes than numbers |
| of a later generation | It skips those first changes which equal pushes that no pull has been given |

A refusal costs one more `push()`, which reads the mark. The first design asked only whether the client had read its mark since. But a third try's read can come while the second still waits for the lock.

The last row misses a repeat once any later pull has been answered, after a suspend, and beyond the first 8 MiB of a push in pieces. A pull doesn't name its client, and a copy that has pulled and then written equal rows sends the same bytes.

## Restores and resets

Marks are rows, so both took them back. They are now *owed* in the catalog's row first. The argument:

1. A restore reads the marks under the write lock, and has `OweMarks` applied before it queues its record. A reset's row is created with them. So any state that lacks them has the note.
2. A push looks for the note under the write lock, and a primary writes the marks before it gives a pull its tip. A later primary reads the row as it wakes, and a gateway wakes a sleeping database that has the note.
3. The note is cleared only once the marks are confirmed by the log. The command names the row's version, and only the row's owner sends it, so no late copy clears a later note.
4. Writing never lowers a mark, so a note that is set late, or paid twice, changes nothing.

The note holds the marks, and not a position to read them at, since that could expire while the database sleeps. It is bounded at 4,096, and names such a position [for the rest](../../bugs/clients/bug-reset-bars-only-some-copies.md). A damaged database's marks are given up, since a restore or a reset is the way out of damage.
If a size limit keeps the marks out, pushes fail and pulls go on.

A reset reads the old branch's marks before that branch stops, and a new database of a deleted one's name gets none. So a gateway also [looks in namesakes](../../bugs/open/bug-push-reaches-a-renamed-namesake.md) for a copy that has no mark.

## What no server can tell

Each of these sends the bytes of a correct program, so a refusal would stop that program too.

| a push that does harm | its correct twin |
| --- | --- |
| an insert takes the next id, which another client has taken | an upsert of a row that the copy knows, or a first write of a shared key, where the last push must win |
| a change by rowid reaches a row that has taken a deleted one's | the same change, from a copy that has pulled since. A pull doesn't name its client |
| a slow pull has made the copy record its push again | a copy that has pulled, and written equal rows |
| a temporary table has a real one's name, and gets rows | two copies each create that table while offline |
| `CREATE TABLE ... AS SELECT` comes without its rows | the creation of an empty table |
| a view or a trigger is left out | a push from a program that made none |
| a pull has moved unpushed values into other columns | a write of those values to those columns |

All these pairs were run in real clients, through a proxy. Each pair sent the same kinds of change, with the same tables, values and mark.

## Large pushes

A higher limit would only move the wall. The gateway spools the body, and sends it in pieces of the same form on one stream, so no message changed. The lock is held only once the whole body has come.

## Cost

A change with triggers runs at least three times, and one that sets a reference with an action takes three more lookups. A `REPLACE` of a parent is refused until its children are settled. A push prepares its statements afresh, and reads its mark. It also reads and writes its receipt. A restore or a reset of a database with marks takes one more commit and up to two more catalog commands, and restores of one database run one at a time.
