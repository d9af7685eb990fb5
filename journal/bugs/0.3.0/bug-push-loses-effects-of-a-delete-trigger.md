# A push lost effects of a DELETE trigger

An independent tester deleted two rows in one statement of `@tursodatabase/sync`. The push succeeded without the effects of one.

**Cause.** One count served all tables, so one cause's effects hid another's loss. Any deletion before an insert passed for a `REPLACE`.

**Fix.** Each effect [must be in the push](../../decisions/clients/pushes.md#triggers). A deletion is part of a `REPLACE` only if its row is in the insert's way.

**Cost.** Each cause runs at least twice.

**Test.** `each_deletion_needs_its_effects_unless_it_is_part_of_a_replace`.
