# The same change on two devices stopped a copy for good

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent tester had two clients tick off, or delete, the same task, whose trigger sets a time. The later one's pushes were all refused.

**Cause.** The change does nothing on the server, so its effect is a [stray](../../decisions/clients/pushes.md#triggers).

**Fix.** A write of a time is no stray. The trigger doesn't fire here, so its text decides: each assignment to the column gives NULL, or reads the clock and no old value, in a trigger with no query. If a push lacks only such an effect, the server fires the trigger.

The first form also passed a column that triggers only clear, which could have freed a seat that another client had taken since.

**Cost.** A push with a cause reads the schema's text once.

**Still open.** If the trigger inserts a row, the later copy is refused. Storing the row could double a refund, and dropping it could lose a direct write [with the same bytes](../../decisions/clients/pushes.md#simpler-rules). Allowing all strays was built, and stored a wrong count.

**Tests.** `a_change_that_another_client_has_made_too_may_bring_its_own_time` and `a_time_that_a_push_lacks_is_noted_by_the_server`. `a_logged_change_that_another_client_has_made_too_holds_up_no_push` is expected to fail.
