# An erased database left its hourly counters

**Found by** the project's own review, which left two expected failures. Pieces stayed in the store after a deposed leader's late upload, or a rebuild that forgot their move. Earlier releases also left hours in the table.

**Cause.** Their deletion rested on one key, which said that the store had some.

**Fix.** The leader walks the table and lists `catalog/usage/db/`, ten minutes after its election and every six hours after that. It deletes what belongs to a spent id that has no row, unless a rebuild's hold is in force.

**Cost.** One listing a second while a pass lasts, for each 1,000 pieces.

**Test.** `old_usage::a_piece_that_lands_after_its_databases_erasure_is_deleted`, and three of `hours` in the catalog's state tests.
