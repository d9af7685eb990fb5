# A push stored a stale value where its trigger gives a time

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent tester's two copies each finished one of an order's two items. The order's `done_at` stayed NULL. A trigger that appended timed entries to an array lost the first copy's.

**Cause.** A column that changes with the clock wasn't compared at all.

**Fix.** Each value also counts as what is left of it without its numbers. The same experiment decides whether that is volatile, so a random text still passes.

**Cost.** Such a push is refused. So can one be if two triggers write the time to one column in different forms, since the engines fire them in different orders.

**Still open.** Values that differ only in their numbers [pass as before](bug-push-overwrites-a-total-of-today.md).

**Test.** `a_time_excuses_neither_a_null_nor_the_text_around_it`, which failed before.
