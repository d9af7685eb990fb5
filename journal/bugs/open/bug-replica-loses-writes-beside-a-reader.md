# A replica lost writes beside a reader

An independent tester read through one connection of a Rust replica while another began a transaction. Later writes succeeded and were never stored, and a repeated write was stored twice.

**Cause.** The pull after each statement met a generation's end every 64 commits. Its checkpoint fails beside a reader, and the client reports that for a statement which has run.

**Fix and cost.** [Stops](../../decisions/clients/stops.md) make ends rare.

**Test.** `a_write_beside_a_reader_is_stored`.

**Still open.** `a_write_beside_a_reader_is_stored_at_a_generations_end` is an expected failure. No request shows a reader, and a pull that was spared the end would miss commits.
