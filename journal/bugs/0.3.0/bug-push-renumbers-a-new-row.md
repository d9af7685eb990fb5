# A push renumbered a new row, and gave its children away

An independent tester found this in b2e14c4e, which was never released. A trigger numbered invoices, and another client took the next number. The copy's push succeeded, its invoice got another number, and its line stayed on the other client's. A random code was drawn again in the same way, which orphaned the rows that referred to it.

**Cause.** A client sends a trigger's update of a new row ahead of the insert. That update found no row, so it didn't count as an effect, and [the server's triggers fired](../clients/bug-missing-effects-stop-a-lone-copy.md).

**Fix.** That rule is undone. If a push has any possible effect, a cause with no group is refused, unless its triggers only note the time. Counting such updates would have cured only this case, and not [the dropped changes](../clients/bug-push-drops-a-change-to-a-triggers-row.md).

**Cost.** The three sound pushes that the rule had let in are refused again.

**Test.** `a_new_row_keeps_its_random_value_or_is_refused`, which failed before.
