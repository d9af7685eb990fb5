# Downloaded text became a formula

**Found by** an independent tester. LibreOffice computed text that began with a NUL and `=`, and text with `;=` where the list separator is `;`.

**Cause.** The console looked only at a field's start, and skipped only white space there.

**Fix.** Text that starts with a control character gets the apostrophe. A CSV is refused if a formula could start within a text or a column's name. No escape would do, since dropping a first apostrophe must give the text back.

**Cost.** Some harmless tables, such as those with lists in their text, can be downloaded only as JSON.

That refusal was [later replaced](../../decisions/teams/console-mistakes-of-use.md).

**Test.** `the_console_browses_and_downloads_rows_exactly`.
