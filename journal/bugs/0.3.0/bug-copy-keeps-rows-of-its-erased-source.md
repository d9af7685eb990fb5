# A copy kept later rows of its erased source

Found by an independent tester. A database was copied at a position before a secret was written, and erased. The secret stayed in the bucket.

**Cause.** The copy took the source's present hot set, which holds whole pages.

**Fix.** `aids_at` chooses for both copies and branches. It gives a hot set or signposts only if they were made from a snapshot no later than the new database's.

**Cost.** The first session of a copy or a branch of the past is colder.

**Test.** `only_a_copy_or_a_branch_of_the_present_inherits_the_present_hot_set`. The rule for signposts has no test of its own.

**Left.** A copy that an earlier release made keeps such a hot set until it is next written. A copy also takes whole packs, with any rows that were deleted before its position.
