# ALTER COLUMN outlasted the time limit

Found by an independent tester. With 8,000 views it was still running after 45 s of CPU time, and held the write lock.

**Cause.** The search for views that feed a full-text index began afresh after each find, and tested each view against all those
found. That is cubic, and never entered SQLite, where the clock is read.

**Fix.** With no such index there is no search. Otherwise each name is mapped to its users, and that map is walked once. The search
for generated columns shares the code. It looks at the clock for each object, and its words are charged to the database.

**Cost.** None.

**Test.** The engine's `alter_column::the_search_through_many_views_is_not_much_dearer_than_making_them`.
