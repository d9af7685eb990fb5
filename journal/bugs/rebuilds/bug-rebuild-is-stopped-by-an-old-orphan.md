# An old orphan stopped a rebuild

A tester of the fixes to the SQL engine found it. A rebuild that kept every row could not commit if the key that an old orphan lacked was
renamed or stopped being the primary key. Renaming `users` to `people` beside a rebuild of `users_log` failed over an orphan of `people_log`.

**Cause.** The [fix for traded orphans](../sql/bug-schema-change-trades-one-orphan-for-another.md) put the key's name in each orphan's digest. And a
rename took any dropped table whose name began like the renamed one's for its shadow table.

**Fix.** Old orphans are kept by key. At the commit, a key is the old one with its columns, or the old primary key if it is primary, or else
one whose names are gone. A first version took any key that fitted, and the new test showed that two keys could then trade
orphans, so the child's columns now choose among several. Only real shadow tables follow a rename.

**Cost.** A rebuild with old orphans is refused if it leaves a key's past in such doubt and renames the child's columns too.

**Test.** `rebuilds::an_old_orphan_is_known_when_its_key_is_renamed_or_stops_being_primary` and
`rebuilds::an_ordinary_table_takes_no_others_along_to_its_new_name`, in the engine's tests.
