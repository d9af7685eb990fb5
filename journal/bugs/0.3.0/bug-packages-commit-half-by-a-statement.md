# A statement could split a transaction of the packages

An independent tester found it. After `tx.exec("ROLLBACK; BEGIN")`, the JavaScript package committed the rest of the block and reported success. In both packages, a `COMMIT` statement stored the first half of a block that then failed.

**Cause.** The packages asked only afterwards whether some transaction was open.

**Fix.** Neither sends a `COMMIT` or `END` that it is given, and the JavaScript one sends no script or batch that goes on after a `ROLLBACK`. The transaction fails, even if the block catches that error.
The server could have refused what follows a `COMMIT`, but the first half would have been stored by then.

**Cost.** A pass over each text, in the client.

**Tests.** `clients/node/tidewell.js` and `clients/python/with_tidewell.py`, in `clients::failures::packages`.
