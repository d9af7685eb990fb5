# An imported table of an extension couldn't be dropped

An independent tester found it. It kept its name for good, and failed any query of every table's columns.

**Cause.** SQLite needs a virtual table's module to drop it.

**Fix.** The engine then deletes the table's row in the schema itself. The tables behind it stay, as ordinary ones. An import notes such a table.

**Cost.** None.

**Test.** `extras::a_table_whose_module_is_missing_can_be_dropped`, in the engine's tests.
