# An unclosed comment swallowed the rest of a script

A tester of the fixes to the command line found it. All that followed a `/*` with no `*/` was skipped, with status 0. If the comment began
inside a statement, the part before it ran: a `DELETE` without its `WHERE`, say.

**Cause.** As in SQLite, the end of the text closed a comment.

**Fix.** `tidewell sql` and `db import` fail with the comment's line, and don't run the statement that it interrupts.

**Cost.** A script that ends in such a comment on purpose must close it.

**Test.** `a_comment_that_is_never_closed_fails_its_script`.
