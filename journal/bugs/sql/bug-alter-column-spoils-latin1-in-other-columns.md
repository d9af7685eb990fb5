# ALTER COLUMN spoiled another column's Latin-1 default

An independent test of the command line and outside reports found it. On an imported table with a default that isn't UTF-8, altering one
column changed every value of another.

**Cause.** The table's definition was read with bad bytes replaced, and written back whole.

**Fix.** `ALTER COLUMN` refuses, and says why, unless the text that it read equals the stored one.

**Cost.** Such a table must be rebuilt instead.

**Test.** `alter_column::a_definition_that_is_not_utf8_is_left_as_it_is`, in the engine's tests.
