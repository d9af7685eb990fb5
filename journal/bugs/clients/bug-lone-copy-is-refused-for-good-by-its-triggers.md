# The only writer was refused for good by its triggers

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent tester found three sound pushes that [the check of triggers](../../decisions/clients/pushes.md#triggers) refused. A developer found the last two.

| case | cause | fix |
| --- | --- | --- |
| a trigger logs a computed real as text | the two engines print other last digits | reals within texts are compared to 15 digits |
| an upsert sets a column to its old value, beside `UPDATE OF` it | the upsert was narrowed, so its effect was a stray | it is also rehearsed with each choice of the watched columns. A stale effect fits none |
| a trigger keys a row by the date, and the push comes on a later day | the server's trigger reached another row | undone: it was rehearsed at the times that its neighbours name, and in recent hours, days and months |
| an upsert updates, beside a `BEFORE INSERT` trigger | the push has the values that it left, not those that it tried | undone: it was also rehearsed as an update |
| stock is added beside a change to `packed`, and a trigger takes stock at `shipped` | the write passed for a stray | a `WHEN` that fails by the change's own values rules its trigger out |

The two that were undone [let stale effects through](../0.3.0/bug-stale-effects-pass-for-times.md), which is worse than a refusal. Their tests are expected to fail, and the random programs excuse a refusal beside such triggers.

**Cost.** An upsert is rehearsed in up to 32 forms.

**Still open.** A direct write beside a change that could have made it [has a stale effect's bytes](../../decisions/clients/pushes.md#simpler-rules).

**Tests.** `random_programs_are_stored_as_their_copies_ran_them`, and one for each case in the engine's `pushes::triggers`. `a_direct_write_may_lie_beside_a_change_that_could_have_made_it` is expected to fail.
