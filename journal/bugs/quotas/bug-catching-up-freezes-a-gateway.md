# A few followers that caught up froze a gateway

An independent tester found it. Four followers went through 4,000 changes to a schema of 3,000 tables, on two threads. Another team's wake waited 14 s.

**Cause.** The reader parsed the schema for each such commit. Once it had the pages it never yielded, and only fetched bytes made it stop.

**Fix.** It yields after 0.5 ms, where it asks for a page. It begins no further commit after 2,000 such slices. Slices are counted and not timed, so that a slow store doesn't shorten the answers. The other team's longest wait was then 0.1 s.

**Cost.** Each change to a schema still costs a walk of all of it, which its team pays for.

**Tests.** `a_read_of_many_changes_to_a_large_schema_lets_other_tasks_run`, in the feed's crate.
