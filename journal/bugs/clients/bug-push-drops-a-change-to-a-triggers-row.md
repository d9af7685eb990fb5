# A push dropped a change to a row that a trigger had inserted

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent tester's JavaScript copy deleted a task, which a trigger put in a trash under a random key. The copy then edited or purged that row. The push succeeded without that change. With a numbered trash, it deleted another client's row.

**Cause.** The client leaves the trigger's insert out, so the server's trigger fires, and chooses another key.

**Fix.** Beside other effects, such a push [is refused again](../0.3.0/bug-push-renumbers-a-new-row.md). Without any, an update or a deletion is refused if it finds no row in a table into which the server's triggers may have inserted for this push.

**A wrong guess.** That first held even if the triggers had written nothing, which would refuse sound pushes beside a conditional one. `a_change_may_miss_its_row_beside_a_trigger_that_has_inserted_nothing` guards that.

**Cost.** That also refuses a change to a row of such a table that another client has deleted.

**Still open.** In a push with no other effect, a number that another client has taken reaches that client's row, like [any key that collides](../0.3.0/bug-push-changes-another-clients-row.md). A sound change to an older row has the same bytes.

**Tests.** `no_change_is_dropped_because_the_servers_trigger_drew_another_key`, which failed before. `no_change_reaches_another_row_because_the_servers_trigger_took_another_number` is expected to fail.
