# A refused temporary table ended a program in `migrate()`

An independent tester found it. A program caught [the refusal](bug-temporary-table-with-an-index-still-vanishes.md) from `migrate()` of `@libsql/client`, and Node.js still ended it for an unhandled rejection.

**Cause.** After that refusal, every statement of the request failed but `ROLLBACK`. The client's last step is `PRAGMA foreign_keys=on`, and nothing awaits its promise.

**Fix.** A setting passes too, since it reaches no table.

The tester also saw that on a WebSocket, a statement of over 4,096 bytes escaped the guard if it began with `;`. The gateway now looks into those too.

**Tests.** The engine's `endings::a_setting_succeeds_after_a_temporary_table_is_refused`. The cluster tests' `gateway/protection.js` has both cases with the real client.
