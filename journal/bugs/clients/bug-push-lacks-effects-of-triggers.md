# A push lacked some of its triggers' effects

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

A new test of [pushes](../../decisions/clients/pushes.md) under kills ended with 1 ledger row of 28 from `@tursodatabase/sync` 0.7.2. `pyturso` 0.8.4 was right.

**Cause.** That client leaves a trigger's change out of its push in an upsert, a `REPLACE` or a statement of several rows. The server's own firing had hidden that, by doubling the rest.

**Fix.** The server [checks each effect](../../decisions/clients/pushes.md#triggers). The first fix only counted them, and [missed some](../0.3.0/bug-push-loses-effects-of-a-delete-trigger.md).
Firing a trigger where no neighbouring change looks like its effect would repair some pushes, but a neighbour may belong to the next statement.

**Cost.** Such a copy must start afresh, and its changes to tables with triggers run twice. The check can still miss a loss if the same push writes directly to what the trigger writes. That client lost a deletion's effect, and then logged a row directly. Another copy ran two updates that matched nothing, and the deletion in a transaction, which kept its effect. A proxy recorded the same requests from both, but for the client's name and the random value.

**Test.** `a_push_stores_all_of_its_triggers_effects_or_nothing`. The test under kills now inserts single rows. `a_direct_write_hides_no_effect_that_a_client_has_lost` is expected to fail.
