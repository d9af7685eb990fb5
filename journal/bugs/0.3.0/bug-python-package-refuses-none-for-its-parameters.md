# The Python package refused `None` for its parameters

An independent tester of the package's rewrite found it. `tx.execute(sql, None)` raised `TypeError` and failed its transaction. It had worked while the package wrapped `libsql`.

**Cause.** The package took anything but a mapping for a sequence.

**Fix.** `None` means no parameters.

**Cost.** None.

**Test.** `clients/python/with_tidewell.py`, in `clients::failures::packages`.
