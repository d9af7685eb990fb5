# A small request was dated from its last byte

Found by an independent test of clients' records under faults. A request whose body came within a second of its head emptied a
database that was made in between.

**Cause.** The gateway's own server parsed the request afresh after each read, and dated it each time. So did hyper, when it took
over.

**Fix.** The server notes when each read came. A request is dated by the read that brought its first byte, and hyper is handed
that date with the bytes.

**Cost.** One reading of the clock for each read.

**Test.** `isolation::names::a_small_request_is_dated_from_its_first_byte`.
