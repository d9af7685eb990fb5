# Tidewell refused to import its own export, for Django's hashes

An independent tester found it, in the cost of [that refusal](bug-imported-django-hashes-become-blobs.md). The export itself always worked, but its file couldn't be imported again.

**Cause.** Nothing in a file said that Tidewell had written it.

**Fix.** The export of such a database has a note in four of the header's reserved bytes, and an import with that note skips the refusal. The note depends on the file's change counter, so a file that Django has written since is refused again. Every other export is unchanged.

**Not taken.** The writer's version can't tell, since an export may name an older SQLite for its digits. A note in place of the refusal would bring the wrong answers back.

**Left.** A dump and an export by 0.4.0 have no note. The error says how to change them.

**Cost.** An export reads its schema once more.

**Test.** `an_export_with_those_hashes_comes_back_until_something_else_writes_it`.
