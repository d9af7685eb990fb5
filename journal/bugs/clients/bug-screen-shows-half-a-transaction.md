# A screen showed half a transaction

An independent tester found it. A screen of two rows showed one changed and one not, after an `UPDATE` of 30,000.

**Cause.** An answer ended with its read, after 10,000 of the table's rows. Electric's `Shape` tells its subscribers of the first answer after an `up-to-date`.

**Fix.** An answer with messages reads on to its transaction's end. Past 16 MiB or 10 s, or with no room free, it is `must-refetch`. The gathered messages have a pool that nothing waits for, since calls that held one read's room while they waited for the next could have held each other up for good.

**Cost.** A screen loads again after a very large transaction or restore.

**Test.** `clients/electric/equal.js`, and `hugeTransaction` in `live.js`.
