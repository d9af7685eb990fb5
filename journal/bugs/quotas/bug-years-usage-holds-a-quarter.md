# A year's usage held only 92 days

Found by a review of the promises. Usage could be asked for 366 days, and the answer left out all but the last 92 with no error.

**Cause.** The gateway and the catalog each had a limit of their own.

**Fix.** They share one, of 366 days. An older release dropped hours only from the oldest on, so what it left has no holes.

**Cost.** A database that works in every hour has 8,784 records in the catalog, where it had 2,208. An idle one gets none.

**Test.** `teams::usage_is_kept_for_as_long_as_may_be_asked_for`.
