# A mark is written only by a push, and what else Turso's sync is refused

## The next client's form

From 0.9.0-pre.13, Turso's client ends a push with `ROLLBACK`, makes each step depend on the one before, and probes for a column before it adds one. Tidewell knew a push by its last step, so it ran this as any batch. With a proxy that gave pushes that form, one sale left two ledger rows, and a parent's upsert deleted its children.

Accepting the new form only moves the wall. **Invariant:** a request that writes a copy's mark runs as a push, or is refused.

The authorizer would see every such write, but only when its statement is prepared, and a batch with no transaction would have committed its changes by then. So the engine searches each request's text for the table's name before it runs any of it, and reads the tokens only after a match. A refusal aborts an open transaction.

Two forms pass, since no client can push by them: a transaction of nothing but marks, which a restore or a reset writes, and an insert of literals, which a dump has. A reset's batch has the very form of the new push, and an old gateway may send it, so its mark, which no push can pass, tells it apart.

A large push loses its conditions in the gateway, since they count steps from its start. Until an upgrade from 0.3.0 is final, a new gateway answers the new form with 503, as an old compute would run it as a batch.

## Three more refusals

**A team's token** opens any database of a name, and nothing tells an erased database's copy from a new one. So it can't push. The admin's token and tokens that a team signs for one name have the same flaw. They still push, under the [search of namesakes](../../bugs/open/bug-push-reaches-a-later-namesake.md), since an application's users have no other token.

**A writer's pull across moved columns.** The gateway already reads the schema at both ends of a pull, so it compares each changed table's columns by place. A column with another name is taken for the same one if its type is, and neither name is elsewhere in the other table. Refusing renames too would restart every copy for a harmless change. A position behind the history window can't be read, and that is where a device returns after weeks offline. So a revision also has 15 characters for each of up to 1,000 tables, with hashes of its name and its columns, and their count. One digest of the whole schema would be shorter, but would refuse added columns too.

**Lost marks.** A restore or a reset that can't keep over 4,096 marks now leaves one named `unmarked copies`, and no copy without a mark pushes beside it. It travels as any other mark, so no message changed. A reset's row has it from the start, and the gateway deletes it after the last bar. Any older mark that the restore has brought back may be too low, so those copies are barred.
