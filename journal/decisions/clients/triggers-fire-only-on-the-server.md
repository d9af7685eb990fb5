# Triggers fire only on the server

## The problem

A copy of Turso's sync fired its triggers, and the server [guessed](pushes.md#triggers) which pushed rows were their effects. No such guess can be exact, and each patch brought another wrong row or another sound push that was refused. A pull also fired an unpushed write's triggers a second time, inside the copy.

## Options

A proxy first applied each rule to the real clients, and compared the result with stock SQLite. Each cell has right, refused and wrong runs.

| rule | 40 written programs, in both clients | 47 random, without FTS5 | 53 random, with FTS5 |
| --- | --- | --- | --- |
| guessing | 49, 23, 8 | 27, 47, 20 | 0, 106, 0 |
| store row images, with triggers off | 38, 6, 36 | | |
| run the push as any batch | 41, 12, 27 | | |
| mute the copy's triggers | 64, 14, 2 | 78, 16, 0 | 86, 20, 0 |

The two wrong runs read a trigger's effect in the copy before a push and a pull. That is the price, and the manual says so. Refusing every database with triggers is exact, but stops every program that has an `updated_at`.

## The design

**Invariant.** A push leaves the rows that an ordinary client would leave by the same row changes, or it stores nothing.

1. A pull overwrites each writing statement of a trigger with `SELECT 0`, in place and at the same length, on overflow pages too. A `RAISE` stays. `RAISE(IGNORE)` goes from any table that has a writing trigger, or a soft deletion would never reach the server. `INSTEAD OF` triggers stay whole.
2. A virtual table's row becomes a view of a missing table. The byte that `view` saves over `table` goes to the root page's number, so no length in the record changes its width.
3. A page's look now depends on other pages, so a pull also sends each page whose edits differ between its two positions.
4. The server runs the changes with triggers on. The authorizer says what triggers insert and update, and a push may write none of that.
5. A client sends an upsert with its whole row, so it is narrowed to the columns that differ. If one of those belongs to a trigger of the others, the value is either stale or the program's own. The proxy just dropped it, which loses the program's value under `WHEN new.at = old.at`, or where the trigger updates other rows. So that one case runs in a savepoint first, and the value is dropped only if the trigger overwrites it.
6. A deletion and an insert of one key may be an upsert that a pull has replayed. The pair runs as a `REPLACE` where every reading leaves the same rows, and is refused otherwise. At first it could also run as an update, which [was wrong](#refusing-the-ambiguous-pair).
7. No `ON UPDATE` action runs, so the notes that forwarded later changes to moved children are gone. The refusal comes at the push's end and only if a child would follow, so setting the children's references cures it.
8. Actions still wait for the push's end, but then a trigger on the parent would count children that SQLite had already deleted. So where there are triggers, a deletion has its actions at once if nothing later in the push gives its key or changes a reference.

What stays inexact has the bytes of a correct program. A `REPLACE` that displaces a row by a `UNIQUE` column fires the triggers of a deletion. An upsert that sets a column to its old value fires no `UPDATE OF` for it. A trigger sees the children of a deletion whose actions must wait.

A restore or a fail-over changes nothing here, since the edits depend only on the pages at a position. An erasure leaves nothing behind, as nothing is stored. A token sees less than before. The edits take as much of a gateway's memory as the triggers' text.

## The upgrade

| copy | compute of 0.3.0 | compute of 0.4.0 |
| --- | --- | --- |
| runs its triggers | as before | effects are refused by step 4 |
| muted | would fire an insert's triggers for a replayed upsert | the design |

So gateways mute only from version 9 on, when no old compute is left. A revision says whether its copy is muted. An older one gets the rewritten pages, or `START_AFRESH` if its position had writing triggers and the database has marks.

Step 4 lets deletions through, and a trigger that deletes the oldest row would delete two. So a push may not delete what a trigger deletes before version 9, or if its receipt is from before then. An old copy that has never pushed can't be told from a muted one. [A narrower refusal](../../bugs/clients/bug-old-copy-deletes-twice.md) covers it.

## Results

`clients/sync/random_pushes.py` compares each push with stock SQLite, in both clients. Of seeds 0 to 399, 254 programs were stored whole, 146 ended in a refusal of an upsert, a direct write or an orphan, and none was wrong. It fails on 0.3.0. The programs of the table above gave the proxy's very figures: 64, 14 and 2 for the written ones, and 164, 36 and 0 for the random ones.

A cluster of 0.3.0 was upgraded twice under copies of both clients, once with its gateways first and once with its computes first. Their triggers logged, counted or deleted the oldest row. No push stored a wrong row.

Triggers on overflow pages, partial copies, incremental pulls with FTS5 and `ADD COLUMN` in a copy all worked in both clients. Neither can write to a view at all. Their `DROP COLUMN` checks every view, so it fails beside a hidden virtual table. A view of a missing function or column did the same.

## The second reading

About 60 written programs ran in both clients against stock SQLite, and those that differed ran on 0.3.0 too. **The invariant didn't hold for step 6,** which ran the pair as an update if the update's triggers wrote all that the others do. An update's triggers that write to the same columns as the others need not write the same values. With a balance that inserts and deletions move, and an `UPDATE OF` trigger that moves it too, a deletion and an insert of one key left 100 where SQLite and 0.3.0 leave 60. The pair also lost the program's value in a column that an update's trigger sets.

The pair ran as an update even with no pull since the last push, where it can be no upsert. Refusing that case alone left the fault in the usual loop of push, pull and write, since a mark doesn't say whether the pull came before the write or after it. The next section closes it. Three more faults that 0.3.0 didn't have stay open:

| program | result | script in known-issues/ |
| --- | --- | --- |
| a `REPLACE` that displaces a row by a `UNIQUE` column | the deletion's trigger fires | [since refused](../../bugs/clients/bug-pushed-replace-fires-a-deletions-trigger.md) |
| a `RAISE` that follows a write and reads `changes()` | a false error in the copy | [since fixed](#two-needless-refusals) |
| a soft deletion of a parent, and then a move of another's child | a refusal | [since fixed](#two-needless-refusals) |

`random_pushes.py` can't find these, since its programs have no `REPLACE` and no `RAISE`, and never use a key again.

Nothing was found in triggers on overflow pages, triggers that come and go between pulls, FTS5, R-Tree, partial copies, restores or resets. No muted text reached the server, an export, a dump or an embedded replica. Two upgrades under ten writing copies lost and doubled nothing. From the first new compute until the upgrade was final, pushes with a trigger's effects were refused, as the changelog says.

The changed tests:

- The fault run's `workload/pushes.rs` is as strict at version 9. A repeated upsert is narrowed but stays an insert, so `BEFORE INSERT` enters it twice in the ledger, and the judge is unchanged. It is weaker during an upgrade, since it now pushes nothing at version 8.
- `pushes::random` compares rows as before. It excuses an `ON UPDATE` refusal after any change of a key, even where no child would follow, so it would miss a needless one.
- `an_open_connection_sees_a_schema_whose_version_has_come_again` still tells a stale schema, since `SELECT *` would lack a column.
- The deleted tests were of the guessing, or of writes that are now refused.

## Refusing the ambiguous pair

A deletion and an insert of one key no longer run as an update. The authorizer says where triggers write, and not what, so no rule built on it can show that the readings agree. The pair is now judged like this:

- If a deletion's trigger writes, it is refused, since a `REPLACE` wouldn't fire that.
- If the copy has pulled since its last push, it may be an upsert. It is then refused if any trigger of the table writes, or if it changes a column that another table's trigger sets.
- Otherwise it runs as a `REPLACE`.

The price is that an upsert which a pull follows is refused in a table with an `updated_at`. One that is pushed before the next pull comes with no deletion, and works as before.

| `random_pushes.py`, seeds 0 to 399 | right | refused | wrong |
| --- | --- | --- | --- |
| with the update | 254 | 146 | 0 |
| without it | 222 | 178 | 0 |

Those programs never use a key again, so they show only the price. The program that left a balance of 100 in place of 60 is now refused.

## Two needless refusals

A `RAISE` that follows a write of its trigger is muted too, if it reads a table, `changes()` or the like. The server still runs it, so no check is lost, but its error comes with the push. Muting every later `RAISE` would have done that to plain checks of `new` too.

A deletion that a trigger skips no longer counts as a departure from its key. That takes three facts: the key is still there, no trigger inserts into the table or sets the key, and nothing later in the push gives it. So the row that has the key is the old one, and SQLite would have run no action. Only a push's last piece knows what comes later, so the earlier pieces of a very large push are still refused.
