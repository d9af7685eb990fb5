# Missing effects stopped a lone copy (open in part)

An independent tester found three pushes that 7bae59b3 stored rightly, and that were refused for good:

- JavaScript's client left out a deletion's effect, in a push that also had an `updated_at`.
- The server had got a new trigger beside an old one.
- A new row's trigger compared with the clock, or used local time, and gave another value by the time of the push.

**Cause.** The server fired its triggers only if no change in the whole push could be an effect.

**Fix.** It decides that for each cause that has no group. It fires unless an earlier change that no sure cause accounts for, or one that follows at once, may be one of its effects. Notes of the time don't count, nor do earlier changes that did nothing. That replaces the rule for causes that only note the time, and the third case is stored with the server's value.

It doesn't fire and leave the following change to the check of strays, since the next cause could take that for its own. `none_fires_beside_an_effect_that_the_next_cause_could_claim` guards this.

The tester's three fuzzers ran 400 programs for each client, before and after this and the other fixes to its finds. No program got a wrong row that hadn't before.

| programs | refused, before and after | wrong, before and after |
| --- | --- | --- |
| one copy, `pyturso` | 2, 2 | 0, 0 |
| one copy, JavaScript | 68, 40 | 2, 1 |
| two copies, `pyturso` | 48, 43 | 7, 3 |
| two copies, JavaScript | 109, 85 | 4, 2 |
| a copy beside a direct writer, both clients | 33, 27 | 0, 0 |

Twelve runs were newly refused that had passed. Seven have two triggers that write the time to one column in different forms. Three have a time that depends on other rows, and two a JavaScript upsert that changes nothing but a derived column that was out of date.
The five wrong runs with two copies all have a trigger that rewrites the name which another copies. They and the last lone one were not looked into.

**Cost.** A row that the server's trigger inserts has the server's random key, and not the copy's.

**Still open.** If an update's trigger compares with the clock, the copy's value overwrites one, and may be a direct write. Rehearsing at earlier times [stored stale effects](bug-stale-effects-pass-for-times.md). `so_may_that_of_an_older_row` is expected to fail.

**Tests.** `a_trigger_whose_effects_are_missing_fires_beside_those_of_others` and `a_new_rows_trigger_may_compare_with_the_clock`, which failed before.
