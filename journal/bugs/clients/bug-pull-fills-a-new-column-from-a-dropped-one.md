# A pull put a dropped column's value in a new one

It was a known issue. A migration dropped a table's last column and added one of the same type, and a pull replayed an unpushed value into that.

**Cause.** The gateway compares two definitions, and took that for a new name.

**Fix.** A new name is believed only if a later column has kept its name and its place, which a drop would have changed. Recording each drop would be exact, but needs a new stored format.

**Cost.** Renaming a table's last column makes each copy that may write push and start afresh.

**Test.** `so_does_one_whose_last_column_has_given_way_to_a_like_one`.
