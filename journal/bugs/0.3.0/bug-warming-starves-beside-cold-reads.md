# A warming starved beside cold reads

Found by an independent tester. While another team kept the link to the store full, `db warm` made no progress.

**Cause.** The copier read as `Speculative`, which gets only spare bytes.

**Fix.** It reads as `Background`, which takes turns by team, and its own pause for other reads is gone. That goes for every copy: one task makes them all, so a starving one would hold up a warming or a move.

**Cost.** A team's copies take its share of a full link.

**Test.** `a_warming_gets_its_share_beside_cold_reads`.
