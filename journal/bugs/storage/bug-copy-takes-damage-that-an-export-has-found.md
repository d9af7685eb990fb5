# A copy of a past position took damage that an export had found

An independent tester's export of a past position gave `DAMAGED`, and a copy of that position then succeeded. Putting the source's pack back didn't mend the copy.

**Cause.** The store copies objects without reading them. Copies are checked against the row's suspects, and a page server clears any that the present state doesn't use, since they would stop commits.

**Fix.** Before it clears such a suspect, the page server reads the piece again, and leaves an empty mark beside the object if it fails. A copy or a branch lists the marks of each pack that only history has, and reads the marked pieces.

| option | why not |
| --- | --- |
| a second list in the row | On paper. It needs a bound, and an expiry with the history. A mark goes with its object, like any remnant |
| read every copy back | On paper. A copy of 100 GB would pass through a gateway |

**Cost.** A copy or a branch from before the present snapshot makes a listing for each pack that the present lacks, beside its other requests.

**Left.** A copy still takes damage that nobody has found.

**Test.** `no_copy_is_made_of_a_past_position_whose_export_has_found_damage`, which was expected to fail.
