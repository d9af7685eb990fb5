# A temporary table that its request used still vanished

An independent tester found it. A temporary table ended with its stream and no error, if its request also indexed or used it, or began with `;`. Later writes reached a real table of that name.

**Cause.** [The guard](bug-temporary-table-vanishes.md) refused only a temporary object that nothing in its request followed. It also took a statement's first `;` for its verb.

**Fix.** The harm needs a real table of the name, since any other later statement fails by itself. So a request that closes its stream may not leave a temporary table or view that hides a real one, whatever it does with it. It may drop it, or roll it back.

Counting indexes as no use was the first idea. It would have missed a table that is filled or read. And a refusal alone would have sent a pipeline's next `DELETE` to the real table, so the request's later statements now fail too.

**Cost.** A sound batch that hides a real table, such as with a view of one customer's rows, must end with a `DROP`. On a WebSocket whose stream stays open, a script that leaves any temporary table waits one round trip for a close.

**What stays.** A temporary object still ends with its stream if that closes in a later request, as at the end of `transaction()`. So does a temporary trigger that its request could have fired. Those are [the open part of lone settings](../open/bug-lone-settings-end-with-their-stream.md).

Python's `libsql` refuses temporary tables by itself and sends nothing, and its `connection.executescript` [hides that error](../open/bug-drivers-give-wrong-values.md) like any other.

**Tests.** In the engine's `endings`: `a_temporary_table_that_hides_a_real_one_must_be_dropped_before_its_stream_closes` and `an_empty_statement_hides_no_temporary_object`.
