# A later rebuild took a head that had been given up

An independent test of the operator's tools found it.

**It showed** as 3 acknowledged commits gone, and 10 that an earlier rebuild had given up back in their place.

**Cause.** Heads were compared by position alone, though a lossy rebuild gives positions out again.

**Fix.** Once a head or the log shows a commit of a later lineage, no head or record of an earlier one counts beyond that point. Until then such a head is
pinned, so that a second rebuild can use it. A head is read three times before it is called damaged. A sealed log node also forgets how far each database was
uploaded, or it would have trimmed the new commits.

**Cost.** Later reports name the database again, for as long as the old head is in the store.

**Test.** `catalog_recovery::second_rebuilds::a_head_that_was_given_up_never_replaces_later_commits`,
`catalog_recovery::second_rebuilds::a_head_that_was_given_up_stays_for_a_second_rebuild`.
