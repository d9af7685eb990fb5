# Elections that are quick after a kill and still end on slow disks

**Problem.** openraft's followers wait out the leader's lease and then a timeout. With 100 ms heartbeats and timeouts of 300 to 500 ms, the slowest
wake after a kill took 1.3 to 1.6 s. When a compute died along with the leader, its databases' commits waited too: 1.9 s at worst.

**Shorter timeouts** weren't tried, since 1,000 nodes starved of CPU on one machine already changed leader 14 times in four minutes with these.
But a killed process is not a matter of time: its connections close, and a new one is refused. A follower that sees this now stands at once, as in a
transfer of leadership. No read relies on the lease, so that is safe. The new leader dials every node as it starts. The slowest wake after a kill
fell to 230 ms, and the slowest commit in a storm with a page server, a compute and the leader all killed fell from 1,927 to 215 ms.

**Slow disks.** An election takes four syncs or more in series. With every sync delayed, the time from a kill to a leader was:

| | 600 ms a sync | 1.5 s a sync |
| --- | --- | --- |
| fixed timeouts | 9.4 s | not tried |
| a pause after each failed election, ended when a leader appears | 3.1 s | none in 25 s |
| a growing pause, whether or not a leader appears | 6.1 s | none in 45 s; 9.1 s |
| the same, with calls allowed 10 s instead of 3, and the pause remembered for longer | 6.1 s | 7.6, 12.1 and 16.6 s |

The first pause was undone by leaders that lasted only until their own vote had synced. The likely cause of the next failure was our own time-out on
calls, which two syncs in a row just exceeded.

**The fleet's version** first belonged to a leader, so each new one sent all 1,000 nodes the state of all 1,000. It is now a count in the replicated
state, and a new leader sends only what has changed.
