# The manual's Django backend lost saves after a failed commit

An independent tester found it. After two `atomic()` blocks had broken a deferred key, later saves succeeded and were never stored. With autocommit off, saves after a leading block outlived `rollback()`.

**Cause.** The stock backend lets the driver's own errors out of its commits and savepoints. Django rolls back only after its own, so it stayed out of autocommit, with a transaction open. Nor does the driver know that a `SAVEPOINT` begins a transaction.

**Fix.** The mended backend wraps those errors, and sends `BEGIN` before a leading savepoint. As on a file, a savepoint outside `atomic()` does nothing.

**Cost.** The file to copy is longer.

**Test.** The programs `fails_to_commit` and `by_hand_after_a_block` in `clients::failures::django::the_manuals_backend_makes_it_work_as_on_a_file`.
