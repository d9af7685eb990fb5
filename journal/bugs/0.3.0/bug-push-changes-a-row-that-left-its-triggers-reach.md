# A push changed a row that had left its trigger's reach

An independent tester moved a child to another parent. A copy then updated the old parent, and its trigger's effect overwrote the moved child.

**Cause.** One matched effect made every other write to its table pass for a direct one.

**Fix.** A matched update accounts only for its own columns, and only if the triggers name their row by its key, or have no `WHERE`. Any other is a [stray](../../decisions/clients/pushes.md#triggers).

**Cost.** [A direct write](../clients/bug-direct-write-beside-a-stamped-change-stops-a-copy.md) to a column that a trigger sets in the rows that it searches for is refused beside that trigger's cause, even in a row that the trigger reached.

**Tests.** `a_row_that_has_left_a_triggers_reach_gets_none_of_its_effects` and `one_triggers_effect_excuses_no_stale_one_of_another`, which failed before.
