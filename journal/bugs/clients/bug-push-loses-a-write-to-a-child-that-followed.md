# A push loses a write to a child that followed its parent

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

Found by an independent tester. A child's primary key held an `ON UPDATE CASCADE` reference. The copy, with keys off, renamed the parent and then updated or deleted the child. The push succeeded without that write.

**Cause.** The server moved the child at once. The later step named its old key, and matched no row.

**Fix.** Every action [waits for the push's end](../../decisions/clients/pushes.md#no-effects-until-the-end).

A later push lost such a write too, until the copy had pulled. So each cascade into a primary key is noted beside the copy's mark, for that generation. An update or a deletion that finds no row follows those notes.

**Cost.** A push holds each changed key in memory, and stores a note of it for each such table. If a new row has taken the old key, the write reaches that one. A pull before the push still drops it, within the client: `pyturso`'s next push is byte for byte that of a copy which never made the write.

**Tests.** `a_change_reaches_a_child_whose_key_follows_its_parents` and `a_later_push_reaches_a_child_that_a_cascade_has_moved`. `a_pull_keeps_an_unpushed_write_to_a_row_that_a_cascade_has_moved` is expected to fail.
