# An upload that was abandoned before the first head stayed

The journal listed it. Its objects stayed until the database was written or deleted.

**Cause.** The catalog asks for a sweep by making the head due, and there was no head.

**Fix.** From version 8, such an upload's pin stays, and keeps the row assigned. The page server sweeps, and then drops the pin, so a crash only repeats the sweep. What may be deleted is decided as before, by a row that is read after the listing.

**Cost.** One listing.

**Tests.** `a_large_transaction_that_is_abandoned_before_the_first_head_leaves_nothing`.
