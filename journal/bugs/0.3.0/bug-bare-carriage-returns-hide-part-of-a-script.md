# Bare carriage returns hid part of a script

An independent tester found it. A script whose lines ended so ran only as far as its first comment, and `each migrate` recorded it as done.

**Cause.** SQLite ends a `--` comment only at a line feed.

**Fix.** The command line and the start of a migration refuse a comment with text after a carriage return. The tokenizer must agree with SQLite's, and is unchanged. A stored script isn't checked, or it could never be replaced. Nor are a dump's definitions.

**Cost.** None.

**Test.** `dumps::a_comment_hides_no_lines_that_end_in_a_bare_carriage_return`.
