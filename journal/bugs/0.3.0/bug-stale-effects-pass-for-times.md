# Stale effects of triggers passed for times, or for equal reals

An independent tester found it, in the change that [stored sound pushes](../clients/bug-lone-copy-is-refused-for-good-by-its-triggers.md). A stale copy took a seat that was still held, cut a year's subscription to a week, freed a book that was lent again, and stored `v1.2` for `v1.20`. Others overwrote a count, got past a `BEFORE INSERT` trigger that refuses or archives, and lost an audit row.

**Cause.** Rehearsals tried other clocks, and read an upsert as a plain update. Any date, or NULL, passed as a harmless note of the time. Every run of digits with a point counted as a real.

**Fix.** Both readings are gone. A shifted date is no note of the time. In another table, neither is a NULL, or a value that depends on a condition. Nor is a value that has part of the row. Only a number that is as long as a printed real is rounded.

**Cost.** The sound pushes that they were for are refused again. A decimal of 16 or 17 digits in a text is still compared only to 15. A value that depends on a deadline 136 to 272 years ahead passes for volatile, as a first form of the test showed.

**Tests.** `a_stale_effect_passes_neither_for_a_later_one_nor_for_an_equal_real`, `an_upsert_passes_no_trigger_that_would_refuse_its_insert` and `a_change_that_another_client_has_made_too_may_bring_its_own_time`.
