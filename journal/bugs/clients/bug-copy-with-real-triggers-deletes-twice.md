# A copy that had created its trigger deleted twice

An independent tester found it. A program ran `DROP TRIGGER` and `CREATE TRIGGER` at its start, and one booking took two seats.

**Cause.** The guard for copies of 0.3.0 ended once a copy was known to have been muted, which doesn't show that it still is.

**Fix.** No push may both delete from a table and set off a trigger that does. The guard now counts rows that a trigger has really deleted, and not those that it might. Nothing asks any more whether a copy is muted, so the receipt's two flags and the compute's two questions went.

**Cost.** A correct program that does both in one push is refused.

**Test.** `a_copy_whose_triggers_run_deletes_nothing_twice`.
