# A WebSocket's transactions deadlocked behind waiting writers

An independent test of the real clients found it. Of 150 transactions with a 70 kB value, over half failed after 30 s.

**Cause.** The gateway stopped reading at 128 large requests, and the holder's `COMMIT` lay behind them.

**Fix.** Four requests of each stream are always read. They count against the team's budget, which refuses the excess. Longer queues still stop the
reading, which a bulk load relies on.

**Test.** `gateway::transactions::a_crowded_socket_goes_on_serving_its_transactions`.
