# Slow and busy log nodes kept their writers rolling over

Found by the log simulator, at seed 1000025810.

**How it showed.** Three databases shared three nodes whose syncs took 1.9 s and whose queues were full. Each rolled over every few seconds and sent its whole tail again, so one made 29 commits in 266 s. Nothing was lost.

**Cause.** A writer's patience shrinks to four times its last sync, and that time began anew at each refusal. So a record that had been refused for seconds counted as quick, and undid the doubling.

**Fix.** The time runs from the first refusal. The same seed now ends after 96 s and about 20 changes of segment.

**Cost.** After a spell of refusals, patience stays high for one more commit.

**Test.** The log simulator's `writers_grow_patient_with_nodes_that_are_too_busy_to_take_their_records`.
