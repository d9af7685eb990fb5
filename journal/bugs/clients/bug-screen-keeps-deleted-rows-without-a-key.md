# A screen kept deleted rows of a table without a key

An independent tester found it. TanStack DB ignored an `update` that turned one row into another under the same rowid.

**Cause.** A shape knew such a row by its rowid, and TanStack DB knows it only by its values.

**Fix.** Any change of such a row is a deletion and an insertion, and a transaction's deletions come first, across all its reads. Giving these tables a stage of removals in the reader would have changed what the cursors of 0.4.0 mean, so the shape's writer orders them.

**Test.** `clients/electric/equal.js`.
