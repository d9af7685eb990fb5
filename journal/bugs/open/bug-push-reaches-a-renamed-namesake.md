# A push reached a namesake after an import or a rename

An independent tester found it. With a team's token, a copy's old writes reached a later database of its name.

**Cause.** The trash was read only if the database had no mark of the copy, and only under the present name. An imported export has an older mark, and a renamed database is elsewhere.

**Fix.** A push's [receipt](bug-upgrade-fails-a-push.md) names its database, so a mark that came in an import or a branch refuses its copy. A row keeps its last 16 names, and the gateway looks in every database that has had this one.

**Cost.** A key in the catalog for each former name. A copy can't push its last writes to an import of its database. A mark that 7bae59b3 wrote has no receipt. Nor has one of Turso's, so refusing those would also refuse the last writes of copies whose database has moved here.

**Tests.** `a_push_reaches_no_database_that_has_taken_a_renamed_ones_name` and `a_push_reaches_no_database_that_was_made_from_its_own`. `nor_one_whose_mark_has_no_receipt` is expected to fail.
