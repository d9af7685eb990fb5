# An import changes old rows' values in an added column (open)

An independent tester found it. After `ADD c TEXT DEFAULT 0.00` in libSQL or SQLite 3.40, older rows read `'0.00'` there and `'0.0'` here. A column with no type and `DEFAULT 1.0` goes from 1 to 1.0.

**Cause.** Such rows store no value, and SQLite has changed how it reads the default. Stock 3.55 gives what Tidewell does.

No fix has been tried. These were weighed:

- Keeping the old rule in databases of 15 digits would change those that are stored already, and break their indexes.
- Refusing the file would refuse Tidewell's own exports of such databases too, since they carry an older version.
- Storing the source's value in each short row at the import seems right. It needs the source's true version, which `db import` now replaces with 3.46.0 or 3.51.0, and the releases in which each rule changed.

**Test.** The expected failure `an_import_keeps_the_values_of_an_added_column`.
