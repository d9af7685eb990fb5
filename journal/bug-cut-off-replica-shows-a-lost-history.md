# A cut-off replica answers a new commit's position with lost rows (open)

A reviewer of the manual's promises found it. A client committed at position 2 after `accept-loss`, asked a replica for at least that position, and got the lost commit's row. The replica was cut from the log and the catalog, and its gateway from the catalog.

**Cause.** A rewind gives positions out again while an old replica's lease of 10 s runs. A rebuild waits that lease out.

No fix has been tried. Waiting in `accept-loss` alone would miss a blind take-over, and a wake that comes before the call returns. So the first commit of a new history should wait until each replica of the old one has heard of it or has no lease left, as `tell_readers` has a revocation do.

**Test.** The known issue `cut_off_replica_answers_a_new_position_with_lost_rows`.
