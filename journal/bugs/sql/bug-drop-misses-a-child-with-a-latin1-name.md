# DROP TABLE missed a child whose name isn't UTF-8

A review of the engine, after [a like bug](bug-alter-column-spoils-latin1-in-other-columns.md), found it. In an imported file, the drop of
its parent cascaded and emptied it.

**Cause.** The search for references read the child's name with its bad bytes replaced, and found no keys under that name.

**Fix.** If such a table's definition mentions the parent, the drop is refused, and so is `ALTER COLUMN`. A drop with foreign keys off still
works.

**Cost.** Nothing that matters.

**Test.** `rebuilds::a_child_whose_name_is_not_utf8_keeps_its_rows`, in the engine's tests.
