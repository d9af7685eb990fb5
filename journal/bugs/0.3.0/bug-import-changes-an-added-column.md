# An import changes old rows' values in an added column

An independent tester found it. After `ADD c TEXT DEFAULT 0.00` in libSQL or SQLite 3.40, older rows read `'0.00'` there and `'0.0'` here. A column with no type and `DEFAULT 1.0` goes from 1 to 1.0.

**Cause.** Such rows store no value, and SQLite has changed how it reads the default. Stock 3.55 gives what Tidewell does.

Twenty releases from 3.40.1 to 3.55.0 were run on 44 defaults in six types. The reading changed in 3.44, 3.46 and 3.55.

**Fix.** An import works out its last writer's value, and writes it into each table that has such rows. It puts those values in as the defaults, updates the rows with triggers off, and puts the definition back, so indexes stay right.
An export writes ours, or an older SQLite would read other values in it. The command notes the true writer in the header's reserved bytes when `--real-digits` replaces it.

The rare values that no literal is known to give are refused: a cast or double negation of a real, and `TEXT DEFAULT true` before 3.44.

Keeping the old rule in databases of 15 digits would have changed those that are stored already.

**Cost.** Such a table is rewritten on the gateway. An import or export loads the tables that have defaults once more. An earlier release's export of a database with 15 digits is read as the version that it names.
Databases that were imported before keep their changed values.

**Tests.** `added_columns::*` in those of transfers, and `an_added_column_keeps_its_sources_values_whatever_the_digits_and_though_its_file_is_open`.
