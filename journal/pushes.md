# A push is a list of changes, and a mark never goes back

Turso's sync sends a copy's changes as an ordinary batch, and Tidewell ran it as one. An independent tester found eight bugs in that. The engine's `session/push/` now recognises the form, and stores a push whole and once, or not at all.

## No effects, until the end

Triggers and the actions of foreign keys are off, and keys are deferred. SQLite has a flag for the actions, but a key keeps the trigger that it has once built, and returns it in spite of the flag. So a patch sets the flag and clears those.

Programs rely on a cascade on the server, since a copy has keys off. Before each deletion or change of a key, the push reads the key that goes. Children follow a change at once. A deletion's action runs when another row moves onto the key, or at the end if the key is still gone.
Acting on every orphan instead would delete an import's old ones, and silently drop a pushed child whose parent another client had deleted. SQL that an application's `transform` has put in a change's place gets no action, unless it has the client's own form. Its orphans fail the commit.

## Triggers

The rule: a change is stored only with the effects that the server's triggers give it. Trusting the copy failed, and so did [counting](bug-push-lacks-effects-of-triggers.md).

A push doesn't label its effects, so each change that a trigger could have made is a *candidate*. With no candidate, nothing can be doubled, and the server fires its triggers. Otherwise it tries each other change with triggers on, lists the changed rows by SQLite's update hook, and undoes the try. Each row must claim a candidate that leaves it the same, or the push is refused. Clients send some effects before their cause, so a cause is tried ahead of each candidate until one try fits. Unclaimed candidates are direct writes.

Comparing whole tables after two runs would scan them, and refuse every direct write. Always dropping the candidates and firing would lose direct writes.

Runs with both clients corrected the first version twice. An upsert is sent as setting every column, which fired `UPDATE OF` wrongly, so it is narrowed to the columns that differ. And a trigger may delete a key and insert it again.

The gaps:

- Values from a clock or a random number can't be compared. Words in the schema show where those may be, and then only a key that is the rowid counts.
- A candidate's own triggers aren't tried, nor those of the causes at a piece's edges.
- The hook misses tables without rowids, and a `DELETE` with no `WHERE`.
- If a push updates a child's reference itself, a cascade to that column fires no triggers, since a copy with keys on has sent their effects.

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
| above it, in the same generation | It runs only if the primary told the client *stored* before the push arrived, and nothing else since. If that was only by answering a push, this one must not begin with that one's changes. Nor may it have more changes than numbers |
| of a later generation | It skips those first changes which equal pushes that no pull has been given |

A refusal costs one more `push()`, which reads the mark. The first design asked only whether the client had read its mark since. But a third try's read can come while the second still waits for the lock.

The last row misses a repeat once any later pull has been answered, after a suspend, and beyond the first 8 MiB of a push in pieces. A pull doesn't name its client, and a copy that has pulled and then written equal rows sends the same bytes.

## Restores and resets

Marks are rows, so both took them back. They are now *owed* in the catalog's row first. The argument:

1. A restore reads the marks under the write lock, and has `OweMarks` applied before it queues its record. A reset's row is created with them. So any state that lacks them has the note.
2. A push looks for the note under the write lock, and a primary writes the marks before it gives a pull its tip. A later primary reads the row as it wakes, and a gateway wakes a sleeping database that has the note.
3. The note is cleared only once the marks are confirmed by the log. The command names the row's version, and only the row's owner sends it, so no late copy clears a later note.
4. Writing never lowers a mark, so a note that is set late, or paid twice, changes nothing.

The note holds the marks, and not a position to read them at, since that could expire while the database sleeps. It is bounded at 4,096. A damaged database's marks are given up, since a restore or a reset is the way out of damage.
If a size limit keeps the marks out, pushes fail and pulls go on.

A reset reads the old branch's marks before that branch stops. A copy whose very first push falls between the two isn't barred. Nor is a copy with a team's token whose database is deleted and made again.

## Large pushes

A higher limit would only move the wall. The gateway spools the body, and sends it in pieces of the same form on one stream, so no message changed. The lock is held only once the whole body has come.

## Cost

A push prepares its statements afresh, and reads its mark. One that crosses a move fails once. A restore or a reset of a database with marks takes one more commit and up to two more catalog commands, and restores of one database run one at a time.
