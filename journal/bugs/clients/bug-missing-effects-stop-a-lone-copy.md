# Missing effects stop a lone copy (open)

An independent tester found three pushes that 7bae59b3 stored rightly, and that are refused for good:

- JavaScript's client left out a deletion's effect, in a push that also had an `updated_at`.
- The server had got a new trigger beside an old one.
- A new row's trigger compared with the clock, or used local time, and gave another value by the time of the push.

**Cause.** The server fires its triggers only if no change in the whole push can be an effect.

**A failed attempt.** b2e14c4e decided that for each cause that had no group. It fired unless a change nearby could be one of its effects. Notes of the time didn't count, nor did changes that found no row. That [stored wrong rows](../0.3.0/bug-push-renumbers-a-new-row.md), and was undone. Even where nothing is doubled, the copy's later changes may rest on a key or a value that the server's trigger gives differently.

The tester's three fuzzers ran 400 programs for each client, before and after that attempt and the other fixes to its finds. They showed no new wrong row, since none of their programs uses a value that a trigger has given.

| programs | refused, before and after | wrong, before and after |
| --- | --- | --- |
| one copy, `pyturso` | 2, 2 | 0, 0 |
| one copy, JavaScript | 68, 40 | 2, 1 |
| two copies, `pyturso` | 48, 43 | 7, 3 |
| two copies, JavaScript | 109, 85 | 4, 2 |
| a copy beside a direct writer, both clients | 33, 27 | 0, 0 |

Twelve runs were newly refused that had passed. Seven have two triggers that write the time to one column in different forms. Three have a time that depends on other rows, and two a JavaScript upsert that changes nothing but a derived column that was out of date.
The five wrong runs with two copies all have a trigger that rewrites the name which another copies. They and the last lone one were not looked into.

If a trigger compares with the clock, rehearsing at earlier times [stored stale effects](../0.3.0/bug-stale-effects-pass-for-times.md) too.

**Tests.** `a_trigger_whose_effects_are_missing_fires_beside_those_of_others`, `a_new_rows_trigger_may_compare_with_the_clock` and `so_may_that_of_an_older_row` are expected to fail. So are `javascript_copy_is_refused_for_one_deletion.py`, `new_trigger_stops_copies_with_unpushed_writes.py` and `trigger_that_compares_with_the_clock_stops_a_copy.py` in `known-issues/`.
