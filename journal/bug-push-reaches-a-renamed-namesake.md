# A push reaches a namesake after an import or a rename (open)

An independent tester found it. With a team's token, a copy's old writes reached a later database of its name.

**Cause.** The trash is read only if the database has no mark of the copy, and only under the present name. An imported export has an older mark, and a renamed database is elsewhere.

No fix has been tried. An import could bar its file's marks, as a reset does, and a row could keep its former name.

**Test.** The known issue `push_reaches_a_renamed_or_imported_namesake`.
