# The same change was refused for the form of its time (open in part)

An independent tester ticked one task on two devices. The later was refused for good if its trigger's time had the suffix `|| 'Z'` or an offset, or if another table's trigger set a column of the same name.

**Cause.** [Any `||` counted as a shift](../0.3.0/bug-stale-effects-pass-for-times.md), and columns were told apart only by their names.

**Fix.** The suffix `|| 'Z'` is no shift, and each assignment has its table. Allowing any text around a time [stored a stale one](bug-push-takes-a-dated-text-for-a-time.md).

**Still open.** `datetime('now', '+9 hours')` is also the end of a hold. Letting that pass was built before, and gave away a seat that was still held.

**Tests.** `a_time_may_have_a_suffix_and_the_name_of_another_tables_column`, which failed before. `a_time_may_be_of_another_zone` and `known-issues/same_change_is_refused_for_a_time_in_another_zone.py` are expected to fail.
