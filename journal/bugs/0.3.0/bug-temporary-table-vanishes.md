# A temporary table vanished, and writes reached the real one

An independent tester found it. `execute("CREATE TEMP TABLE orders …")` of `@libsql/client` succeeded, and the next `DELETE FROM orders` deleted the real rows. A temporary trigger never fired.

**Cause.** The client closes its stream behind each statement. Only [settings](../open/bug-lone-settings-end-with-their-stream.md) and `BEGIN` were refused for that.

**Fix.** The rule for settings covers temporary tables, views and triggers. One that a later statement of its request could use still ends with its stream, since a batch with a scratch table sends the same. [A later fix](bug-temporary-table-with-an-index-still-vanishes.md) refuses it if it hides a real one.

**Cost.** A lone `CREATE TEMP` gets an error. On a WebSocket whose stream stays open, it waits up to 250 ms for a close.

**Test.** `endings::a_temporary_object_is_refused_if_its_stream_closes_behind_it`.
