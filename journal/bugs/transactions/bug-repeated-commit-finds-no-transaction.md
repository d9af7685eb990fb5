# A repeated COMMIT found no transaction

A test run once saw `SQLITE_UNKNOWN` for a `COMMIT` that was sent again. That reads as "nothing was committed", where the first may have been. A review of the code found two ways to it, and both repeat. Which one that run met isn't known.

**Cause.** The stream was in plain autocommit, so SQLite answered.

- `@tursodatabase/serverless` forgets its baton with a lost answer, and behind a proxy without `--public-url` its URL has no mark.
- A request's first commit stood and a later one was left in doubt. Its answer said so, but its baton didn't.

**Fix.** Both leave the stream unsettled: `COMMIT` gets `OUTCOME_UNKNOWN`, and `ROLLBACK` succeeds.

**Cost.** Without the URL, a `COMMIT` that really is that client's first statement gets `OUTCOME_UNKNOWN` too.

**Test.** In `failed_requests::repeats`, `a_commit_that_is_sent_again_without_its_baton_has_an_unknown_outcome` and `a_commit_stays_unknown_where_an_earlier_one_of_its_request_stands`.
