# A temporary table that its request uses still vanishes (open)

An independent tester found it. A temporary table ends with its stream and no error, if its request also indexes or uses it, or begins with `;`. Later writes reach a real table of that name.

**Cause.** [The guard](bug-temporary-table-vanishes.md) refuses only a temporary object that nothing in its request follows.

No fix has been tried. Indexes and empty statements could count as nothing.

**Test.** `known-issues/temporary_table_with_an_index_still_vanishes.py` is expected to fail.
