# Django lost its saves on a WebSocket

An independent tester found it, by following the manual. With a `ws://` URL, each write outside `atomic()` succeeded and was rolled back at the close. So was a block that had caught an inner block's failure.

**Cause.** The backend leaves `libsql-client` in the mode in which it adds `BEGIN ` before a write, and Django believes in autocommit. That driver also takes `ROLLBACK TO` for the transaction's end, and then sends no `COMMIT`.

**Fix.** The gateway knows the backend by the two PRAGMAs that start its stream. There it refuses the driver's `BEGIN ` and Django's `ROLLBACK TO`, and points to the manual, whose subclass mends both in the client.
Ignoring that `BEGIN` would need no subclass, but Django leaves the same `BEGIN` to the driver when its autocommit is off, and its rollbacks would then undo nothing.

**Cost.** Without the subclass, a program with autocommit off is refused too, and an inner block's exception is replaced by the refusal. `libsql-client` without Django is not guarded.

**Tests.** In `clients::failures::django`: `a_save_that_its_driver_would_never_commit_is_refused`, `a_block_whose_commit_its_driver_would_skip_is_refused` and `the_manuals_backend_makes_it_work_as_on_a_file`.
