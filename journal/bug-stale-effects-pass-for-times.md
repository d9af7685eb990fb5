# Stale effects of triggers passed for times, or for equal reals

An independent tester found it, in the change that [stored sound pushes](bug-lone-copy-is-refused-for-good-by-its-triggers.md). A stale copy took a seat that was still held, cut a year's subscription to a week, freed a book that was lent again, and stored `v1.2` for `v1.20`.

**Cause.** Rehearsals tried clocks up to a day ahead. Any date, or NULL, passed as a harmless note of the time. Every run of digits with a point counted as a real.

**Fix.** No rehearsal runs in the future. A shifted date is no note of the time. In another table, neither is a NULL, or a value that depends on a condition. Only a number of over 15 characters is rounded.

**Cost.** A copy whose clock is ahead can be refused until the server reaches its time. A decimal in a text is still compared only to 15 digits.

**Tests.** `a_stale_effect_passes_neither_for_a_later_one_nor_for_an_equal_real`, and `a_change_that_another_client_has_made_too_may_bring_its_own_time`.
