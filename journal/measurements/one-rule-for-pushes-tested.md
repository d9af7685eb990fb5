# The rule for pushes and new nodes, tested

An independent tester ran [the rule](../decisions/clients/one-rule-for-pushes.md) on a real cluster, with `pyturso` 0.8.4 and `@tursodatabase/sync` 0.7.2. Each of 73 written programs was tried in both clients, and in an ordinary client on a twin database. No node crashed, and no refused push changed a row.

## What it found

| find | outcome |
| --- | --- |
| [a replayed Save deleted children](../bugs/clients/bug-replayed-save-deletes-children.md), in two ways | fixed |
| [a Save stored a skipped insert's values](../bugs/clients/bug-save-brings-back-a-skipped-insert.md) | fixed within a push |
| a trigger's `REPLACE` in a full-text index was refused with only "constraint failed" | it names the cure |
| [two writes that look like the copy's lag are left out](../bugs/open/bug-push-leaves-out-a-write-that-looks-stale.md) | open |
| [a JavaScript copy shifts a generated column](../bugs/open/bug-javascript-push-shifts-a-generated-column.md) | open, and the client's |

Release 0.4.0 stored these, and the rule refuses them:

- A trigger's insert meets a table's own `ON CONFLICT IGNORE`. The error is the constraint's, and names no cure.
- A deletion cascades to 9 million rows. Each needs a note of 96 bytes, so the push gets `SQLITE_NOMEM`. One of 3 million is stored.
- A Save follows a push that a primary of 0.4.0 stored, with no pull between, beside a version counter. That primary's receipt has no stale values.
- A push updates a row, renames the column that its trigger then set, and saves the row again.

Two more differ from an ordinary client, as the manual allows. `RESTRICT` is checked at the push's end. And an upsert in a later push sends a reference that an earlier one's `SET NULL` has cleared, unless the copy pulls between.

## What held

- Text, REAL, blob, `NOCASE`, composite and 54-bit keys, each under repeated Saves, a replayed Save and a move after a cascade.
- Self-references, `SET DEFAULT`, statements of many rows, batches of one change, and added tables, columns and indexes.
- Cascades and triggers in `WITHOUT ROWID` tables. Neither client can write one itself.
- Pushes of 40 MB in pieces, whose last change meets the first one's effects.
- A second Save after every compute was killed, after a return to computes of 0.4.0, and through a new gateway before old computes.
- A gateway, a compute, a page server and a log node on empty folders, each while the catalog was down. The gateway gave 503 until that was back, and the others stopped no read.
- Five rebuilds of the catalog, beside empty nodes of each role and then of all four. Every node was healthy within 4 s, and the next push was stored.

After the last fix, the model's generator ran 2,000 new programs, from seed 70,000. Of their pushes, 4,506 were right, 2,908 were refused and none was wrong. It excused 86.

## Cost

These are the computes' seconds of CPU, from one run each on a loaded machine. **The rule's build is a debug one and 0.4.0's is not,** so the ratios are upper bounds.

| push | 0.4.0 | the rule |
| --- | --- | --- |
| 100,000 inserts | 1.0 | 2.1 |
| the same, with a counter's trigger | 2.2 | 3.7 |
| 100,000 updates, with a trigger that sets a column | 1.5 | 2.2 |
| 5,000 deletions and inserts in turn, with a counter's triggers | 0.9 | 1.0 |
| a cascade of 1 million rows | 0.7 | 3.2 |
| a cascade of 3 million | 1.7 | 10.5 |

The last took a compute's peak memory to 466 MB, and to 213 in 0.4.0.
