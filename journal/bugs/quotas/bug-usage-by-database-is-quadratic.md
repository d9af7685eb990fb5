# Usage by database slowed every team's wakes

An independent tester found it. With 50,000 databases, one call took the leader 1.6 s of CPU, and 32 callers raised another team's wake from 20 to 700 ms.

**Cause.** Each page of 256 gathered and sorted all the team's ids, and no page took a turn in the pace of reads.

**Fix.** The leader gathers the ids for a listing's first page, and keeps them for the others. Each page waits for its team's turn.

**Not chosen.** Paging by name would need no list, but a rename or an undelete during the listing would drop a database from a bill, or count it twice.

**Test.** `only_a_first_page_gathers_and_no_list_replaces_a_later_one`.
