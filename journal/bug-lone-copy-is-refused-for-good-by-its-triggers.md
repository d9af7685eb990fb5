# The only writer is refused for good by its triggers

An independent tester found three sound pushes that [the check of triggers](pushes.md#triggers) refuses. All are open, and no fix has been built.

| case | cause | why the obvious fix isn't safe |
| --- | --- | --- |
| a trigger logs a computed real as text | the two engines print other last digits | rounding numbers within texts would also pass texts that really differ |
| an upsert sets a column to its old value, beside `UPDATE OF` it | the upsert is narrowed, so its effect is a stray | the same bytes come when another client has set that value, and the effect would count twice |
| a trigger keys a row by the date, and the push comes on a later day | the server's trigger reaches another row | a push doesn't say when it was written, so the clock would be a guess |

**Test.** `known-issues/lone_copy_is_refused_for_good_by_its_triggers.py` is expected to fail.
