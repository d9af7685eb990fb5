# A copy of a past position takes damage that an export has found (open)

An independent tester found it. An export of a past position gave `DAMAGED`, and a copy of that position then succeeded. The copy gave `DAMAGED` for those rows, and putting the source's pack back didn't mend it. A copy takes damage that nobody has found in the same way.

**Cause.** The store copies objects without reading them. Copies are checked against the row's suspects, and a page server clears any that the present state doesn't use, since they would stop commits.

**No fix was tried.** It would take a second list in the row, of damage in history, which is a new format. The source keeps all that it had, and no answer is wrong.

**Test.** The scene `no_copy_is_made_of_a_past_position_whose_export_has_found_damage` is expected to fail.
