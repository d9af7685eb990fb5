# The Python package gave another statement's rowid

An independent tester found it. After `INSERT ... RETURNING`, `lastrowid` and `rowcount` were those of an earlier statement, and an item was filed under another's order.

**Cause.** The package copied the counters of `libsql`'s connection, which the driver doesn't update for a statement with rows.

**Fix.** The package speaks the protocol itself, with the standard library, and each cursor holds its statement's own result.
That also frees it from the driver's swapped `LIMIT`, its integers sent as floats, and its hold on Python's global lock.

**Cost.** About 100 lines. Each statement saves a round trip.

**Test.** `clients/python/with_tidewell.py`, in `clients::failures::packages`.
