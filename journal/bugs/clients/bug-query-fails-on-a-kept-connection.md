# A query failed if its kept connection had just been closed

An independent tester found it. Behind nginx with a keep-alive of 1 s, 2 of 40 timed reads failed in Python. JavaScript gave `OUTCOME_UNKNOWN` for `SELECT 1`.

**Cause.** Neither driver repeated anything that got no answer.

**Fix.** Both send a query outside a transaction once more after a hang-up.

**Test.** `test_a_query_is_repeated_once_if_its_kept_connection_closes`, and its twin in `clients/driver-js/driver.js`.
