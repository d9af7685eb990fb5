# A parent that was reset and then renamed seemed deleted

**Found by** an independent tester, by reading. Its branches got `NO_PARENT`.

**Cause.** A parent was found through the name of its old row.

**Fix.** `parent_of` follows the old row's successors until one's name leads to the database.

**Cost.** One more read for each reset in that case.

**Test.** `previews::a_parent_that_is_reset_and_then_renamed_is_still_found`.
