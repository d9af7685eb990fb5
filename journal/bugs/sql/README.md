# SQL

- [ALTER COLUMN misread a number that ends in a dot](bug-alter-column-misreads-a-trailing-dot.md)
- [ALTER COLUMN missed a natural join](bug-alter-column-misses-a-natural-join.md)
- [ALTER COLUMN spoiled a full-text index](bug-alter-column-spoils-a-text-index.md)
- [ALTER COLUMN spoiled another column's Latin-1 default](bug-alter-column-spoils-latin1-in-other-columns.md)
- [changes() was wrong inside triggers](bug-changes-is-wrong-inside-triggers.md)
- [changes() was zero after a wait for the lock](bug-changes-is-zero-after-a-wait-for-the-lock.md)
- [changes() was zero on a database that had just woken](bug-changes-is-zero-on-a-cold-database.md)
- [defer_foreign_keys was forgotten before BEGIN](bug-deferral-of-keys-is-forgotten-before-begin.md)
- [DROP TABLE misjudged which rows have parents](bug-drop-misjudges-which-rows-have-parents.md)
- [DROP TABLE missed a child whose name isn't UTF-8](bug-drop-misses-a-child-with-a-latin1-name.md)
- [The drop of a missing table took the write lock](bug-drop-of-a-missing-table-takes-the-lock.md)
- [The drop of a virtual table cascaded](bug-drop-of-a-virtual-table-cascades.md)
- [DROP TABLE took any table for the copy](bug-drop-takes-any-table-for-the-copy.md)
- [A dropped table kept its violations](bug-dropped-table-keeps-its-violations.md)
- [An INSERT that failed its foreign key was committed](bug-failed-insert-is-committed.md)
- [A `REPLACE` that failed left its orphan](bug-failed-replace-leaves-its-orphan.md)
- [Going back before an upgrade was final left a table unreadable](bug-going-back-leaves-a-table-unreadable.md)
- [An integrity check ended its transaction unseen](bug-integrity-check-ends-a-transaction-unseen.md)
- [An integrity check read a region again for each miss](bug-integrity-check-reads-regions-again-and-again.md)
- [An integrity check reported damage that was not there](bug-integrity-check-reports-false-damage.md)
- [A table with no rowid left was blamed on temporary space](bug-last-rowid-is-blamed-on-temporary-space.md)
- [LIKE missed rows after another stream's PRAGMA](bug-like-misses-rows-after-another-streams-pragma.md)
- [One call of `bm25` outran the time limit](bug-rank-outruns-the-time-limit.md)
- [A view of constants outlived its replacement](bug-replaced-view-gives-its-old-rows.md)
- [Reserved rowids moved the counters beside a full-text index](bug-reserved-rowids-move-the-counters.md)
- [A temporary trigger fired after it was rolled back](bug-rolled-back-trigger-still-fires.md)
- [A change of schema traded one orphan for another](bug-schema-change-trades-one-orphan-for-another.md)
- [A sound full-text table was called damaged](bug-sound-full-text-table-is-called-damaged.md)
- [Undoing a restore gave an AUTOINCREMENT rowid twice](bug-undone-restore-gives-a-rowid-twice.md)
- [Another stream's rollback ended a deferral of keys](bug-undone-schema-change-ends-a-deferral.md)
- [`VACUUM` freed no space](bug-vacuum-frees-nothing.md)
- [A table of 2,000 columns refused rows once rowids were reserved](bug-wide-table-refuses-reserved-rowids.md)
