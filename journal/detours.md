# Going round a fault without a verdict

## The problem

On 17 machines, a cut between one pair of nodes stalled a quarter or a third of all wakes for as long as it lasted, because both ends still sent heartbeats.
The goal for any single fault was a wake p99 of 1 s over a 25 s storm, no wait over 3 s, and a writers' p99 of 50 ms.

The last is the tight one. With 1,000 writers on three computes, 1% of the storm's commits is what one compute takes in 0.75 s.

## Cuts: move the work, or move the link

| option | for | against |
| --- | --- | --- |
| a verdict, and then take-overs | it is needed anyway, for nodes that have failed | 0.5 s to the verdict in the simulator, and more on a busy machine. Each commit in flight ends as `OUTCOME_UNKNOWN`, and one bad link costs a whole compute |
| a second try for each kind of request | no new layer | five mechanisms, and none for a commit, which can't be repeated. A compute that reaches two of four log nodes has nothing else to try |
| members pass on calls to the leader | small | it mends two of the five kinds of cut |
| the link goes through a third node, as in Nifty | one mechanism for every pair and both directions, under which a commit just completes | a copy of every byte sent, and 12 bytes for each write |

Only the first and the last were built, and both stay: the verdict acts where no third node helps. Nifty changes routes under TCP, which needs control of the network. Here the link is a stream with offsets,
which can be carried on over another connection.

A move needs no agreement. A first design had each end say how much it had received and then stop reading the old connection. Instead a new connection starts with everything that is unacknowledged, and the
reader skips what it has. A property test moves at random bytes, with the other end following late and out of order.

Passing frames over links that already exist would save the tunnel's two handshakes. It wasn't built: a compute has no link to another compute, and a go-between would have to keep state for each link.

## Second tries must not feed an overload

Only a probe is ever raced, never a request. A go-between pings the target over its own link before it dials, so a paused or overloaded node gets no new connections. Everyone picks the same few go-betweens
for one target. With random ones, each would dial the silent node, find it silent and ask others, until the whole fleet had.

**What we got wrong.** That wasn't enough. In the first fault run the lab's relay stalled, every link searched at once, and each new connection cost the relay a 200 ms scan of `/proc/net/tcp`. The catalog
went through 26 terms in four minutes with no fault in force. That reading rests on the scan's time and the load; connections weren't counted. A process now has a budget for connections that are opened in vain, and the relay
asks the kernel for the one socket. The same seed then passed.

The fault run's zombie also stopped being one: it reached the catalog through the page server that it was left with. The lab's page servers now carry no detours, and scenes that need a cut to hold run with `--no-detours`.

## Late wakes

A gateway can't tell whether a silent compute has run a write, so it could only resend reads. But a wake's request carries a row with no owner. If a compute runs it only as the writer of the very next term, then two copies
can't both run. That is one comparison on the compute. It does nothing for a database that has already woken, which needs a take-over.

## Late page reads

A fixed time-out would move every database whenever the store is slow. So a read is late only beside the other page servers' reads, their unanswered ones included. The first version wanted 16 reads from another server before
it judged, and in a scene with ten wakes a second it never did: the longest wait was 4 s. With four, it is under 1.5 s.

Reading from a second page server without moving the database was rejected without being built. A page server hedges, so two of them would have four copies of a request in flight.

## Poor leaders

Raft's timeouts were left alone, since [shorter ones flap](catalog-elections.md) on starved machines. The quick path asks a majority first, counts silence in the member's own ticks, and backs off while leaders keep changing.
A slow leader starts the transfer itself. A follower that stood against a leader which still appends could have the shorter log, and lose.

A quick election was worth little by itself: in the simulator the longest wait was still 1.3 s, since callers waited on the old leader. It fell below 0.7 s once a new leader announced itself to every node.

## The benchmark

Its first version showed no effect for any cut from the leader. Nodes had been restarted behind relays on new addresses, and had learnt the leader's old one before Raft recorded the new. Each relay now takes the node's own address.

