# The Python driver skipped the adapters of plain types

An independent tester found it. An adapter for `float`, `int`, `str` or `bytes` never ran. A converter was called on an empty value, and text that isn't UTF-8 raised `IntegrityError`.

**Cause.** Short cuts around the hooks of `sqlite3`.

**Fix.** The short cut applies only to a type with no adapter. An empty value gives `None`, and such text raises `OperationalError`, as in `sqlite3`.

**Test.** `test_hooks_of_plain_types_and_empty_values_act_as_on_a_file`.
