# A rebuild never mentioned a lost import

An independent tester found it. A database that was imported or copied after the bucket's copy, and only read, vanished with "Findings: 0".

**Cause.** Of creations, only a branch's left a note. An import has no commit in the log, so nothing else showed it.

**Fix.** Every creation with a head leaves a note, and the report gives the id of one that the store lacks. An upload also leaves one under the database that awaited it, which comes back empty.

An empty database leaves none, since many creations would push out the notes of uploads. The report now says that creations may be undone.

**Cost.** One note for each import or copy.

**Test.** The scene `lost_decisions::the_report_names_a_lost_import_and_a_lost_copy`.
