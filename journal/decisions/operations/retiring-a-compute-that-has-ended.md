# A compute that has ended in order is retired unasked

**Problem.** A compute that the autoscaler had removed stayed listed as down. No operator knows when that happens, and until it was retired
no upgrade could be finalized and no other node counted as safe to restart.

| option | outcome |
| --- | --- |
| The compute retires itself as it ends | Not built. It can't tell a restart from a removal, so each restart would give its disk a new id |
| Leave drained, dead computes out of each rule | Not built. Five places ask whether a node has gone, and each would need the exception |
| Retire any compute that is drained and dead for a minute | Not built. One that is only paused would come back retired, and stay so |
| Retire it a minute after a heartbeat in which, draining, it said that it was ending | Chosen |

A process that starts on a retired disk already begins again as a new node, with its folder as it was. But one that is retired just after
its first answer stays retired. So the leader ignores a name's heartbeats from when its retirement is due until that is recorded.

The last heartbeat is only in the leader's memory. If the leader changes within the minute, the compute stays listed, as before.

## The second reading

A second reader found no way to retire a compute that still holds something. The heartbeat that starts the minute also makes the compute dead, so its databases are taken over at once.
[On real processes](../../measurements/outages-and-repeats-tested.md), computes came back to work from either side of the minute's end.
Each retirement adds a disk's id to the name's record for good, so a name that is scaled away often has a record that grows by that much each time.
