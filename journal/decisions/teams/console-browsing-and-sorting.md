# Browsing, downloads and sorting in the console

A trial as a new user found that the console couldn't list tables or download rows, showed three of ten columns in a 1,400 px window,
gave no rows for `SELECT 1; SELECT 2`, and couldn't sort 1,010 databases. Only the chosen options below were built.

## Sorting

| option | why not, or why |
| --- | --- |
| sort the page that is shown | wrong from the 51st database on |
| a catalog index for each measure | right at any size, but every meter report and suspend would rewrite four more keys, for a page that is seldom opened |
| a scan in the catalog | one click would read millions of rows on the node that wakes depend on |
| **the browser reads the list and sorts it** | at most ten calls of 1,000 rows, one after another, in the team's own pace. It needs only `usage` in the list, which the row already held |

The cost is that a sort covers 10,000 names, which the page says when there are more. A sorted list doesn't refresh itself, and a change of measure reuses what was read.
Sorting 1,102 databases took 0.33 s from the click, in one run of the test build on a loaded machine.

## Browsing only reads

Each read is `BEGIN READONLY` and one query, so a mistake in quoting could still write nothing. A replica would do that too, but is a second
wake, and may lag behind the editor's last write. The same guard lets a download run a long query again without repeating an `UPDATE … RETURNING`.

Editing a cell drafts an `UPDATE` for the editor. It names both the primary key and the rowid: the first may be NULL in many rows, and the second may change in a `VACUUM`.
The draft first went in by `execCommand("insertText")`, so that Ctrl+Z would bring the old text back. A value of 5,000 lines froze Chromium for over a minute, so it is a plain assignment.

## Scripts

The protocol's `sequence` returns no rows, so the console splits a script by the rule of `sqlite3_complete`, and sends a batch in which each step needs the one before to succeed.

## CSV

A CSV file can't both hold `=1+1` unchanged and be safe in a spreadsheet, since quotes don't stop a formula. It gets the usual apostrophe, and so does
text that starts with one, which makes the change reversible. JSON is there for programs.
