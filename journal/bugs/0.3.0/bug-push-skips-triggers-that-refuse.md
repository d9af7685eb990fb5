# A push skipped triggers that only refuse

An independent tester pushed a double booking, and changed and deleted a posted invoice, past triggers whose body was only a `RAISE`.

**Cause.** A change counted as a cause only if its triggers could write. Any other ran with triggers off.

**Fix.** Such a change fires the server's triggers, unless it leaves its row as it is, or is the deletion in a `REPLACE`. An upsert that a pull has replayed is sent as a `REPLACE`, so it still meets only the triggers of an insert.

**Cost.** One more lookup for each such change, and its statement is prepared again.

**Test.** `a_trigger_that_only_raises_an_error_refuses_a_push`.
