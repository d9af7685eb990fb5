# Loads passed the page server's budget

Found by an independent tester. Even after [branches' chunks were copied in the store](../storage/bug-branches-pass-the-page-servers-budget.md),
many branches at once took a page server past its memory in some runs.

**Cause.** The server loads each new branch to settle it. A load fetched all of its records first, and only then waited for room.

**Fix.** A load waits for room for its stored size before it fetches. If the records expand and the rest doesn't fit, it drops
them, waits, and fetches again. So no load waits while it holds records.

**Cost.** Records that compress well may be fetched twice while memory is short. A load's room is held during its fetch.

**Test.** The layer writer's `a_load_fetches_no_records_until_it_has_room`.
