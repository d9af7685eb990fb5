# One clock for the cluster

**Problem.** On 11 machines, 2 of 7 branches by timestamp began 4 commits early. A commit is stamped before it is acknowledged, so a point can be
early only if the compute's clock is ahead of the caller's. That run's record is gone, so its own cause can't be proved. What can be said is that
nothing in the lookup gives an early point, that its computes were about 50 ms apart, and that a compute a minute ahead would silently
take a minute of commits out of a restore. The same clocks decide when history expires and how long garbage is kept.

**Options.**

1. Document it, as before.
2. Stamp at the gateway. That moves the problem to the gateways' clocks.
3. Follow the catalog leader's clock, in its replies to heartbeats. One wrong clock would then be everyone's, and time would jump at elections.
4. Follow the median of the catalog members' clocks. Chosen: three small calls a second from each node, and no state.

A reading bounds a member's clock between the times of sending and receiving. A node changes its correction only as far as those bounds
force it, so clocks that agree are never touched, and a slow round trip adds no noise.

**What is left** is the caller's own clock, which no server can know. A request could carry it, but one that was delayed would then
be moved by its delay. So `GET databases/NAME/commit` shows which commit a time means, and what time a position has.
