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

On real machines it then fed an overload after all. With the link to the store full, and unevenly so, 2,000 of about 11,000 wakes moved, nearly all with no fault on their server, and each fetched its head again.
A server now lags only if it has also brought nothing from the store for 250 ms, and moves have a budget. A storm with no fault then moved none. The population and the sessions had changed too, so that shows less than it seems to.

Reading from a second page server without moving the database was rejected without being built. A page server hedges, so two of them would have four copies of a request in flight.

## Poor leaders

Raft's timeouts were left alone, since [shorter ones flap](../catalog/catalog-elections.md) on starved machines. The quick path asks a majority first, counts silence in the member's own ticks, and backs off while leaders keep changing.
A slow leader starts the transfer itself. A follower that stood against a leader which still appends could have the shorter log, and lose.

A quick election was worth little by itself: in the simulator the longest wait was still 1.3 s, since callers waited on the old leader. It fell below 0.7 s once a new leader announced itself to every node.

## The benchmark

Its first version showed no effect for any cut from the leader. Nodes had been restarted behind relays on new addresses, and had learnt the leader's old one before Raft recorded the new. Each relay now takes the node's own address.

## Figures

`faults --streamed --sizes-mb 512 --wakes 1500 --sessions 6 --session-mb 16`, with 1,000 writers, on 18 virtual machines of 62 cores in all, whose traffic passes through tunnels. That is half the benchmark's rate, with small
sessions: at the full rate the one store's link was full, and the p99 with no fault was 1.7 s. Each row is one run, in milliseconds. Run A drew from 4,000 databases and run B from 14,000. No answer was wrong.

| fault | run | wake p99 | longest | writers' p99 | first page, p50 / max |
| --- | --- | --- | --- | --- | --- |
| none, first and tenth storm | A | 547; 554 | 675; **4,747** | 15; 19 | 445 / 528; 601 / 684 |
| a page server cut from the store | A | 655 | 1,385 | 12 | 471 / 588 |
| a compute cut from one page server | A | 562 | 826 | 15 | 383 / 452 |
| a compute cut from two log nodes | A | 540 | 675 | 17 | 464 / 549 |
| the gateways cut from one compute | A | 563 | 705 | 14 | 422 / 439 |
| the gateways cut from the leader | A | 573 | 738 | 14 | 388 / 522 |
| a compute cut from the catalog | A | 560 | 599 | 13 | 458 / 574 |
| a compute with 100 ms of delay and 2% loss | A | 607 | 1,016 | **211** | 454 / 1,048 |
| a page server capped at 30 Mbit/s | A | 800 | 1,394 | 20 | 436 / 501 |
| a page server cut from everything | A | 612 | 1,392 | 19 | 405 / 497 |
| the leader's disk at 20 operations a second | A | 665 | 1,124 | 18 | 378 / 476 |
| the leader cut from the computes | B | 562 | 906 | 16 | 425 / 566 |
| the leader with 100 ms of delay and 2% loss | B | 835 | 1,238 | 18 | 551 / 953 |
| one way: a compute to the gateways | B | 573 | 1,359 | 14 | 499 / 576 |
| one way: a page server to the computes | B | 572 | 733 | 12 | 409 / 712 |
| one way: a compute to two log nodes | B | 556 | 600 | 15 | 443 / 565 |
| one way: the followers to the leader | B | 554 | 799 | 17 | 577 / 820 |
| a compute killed | B | 713 | 1,293 | 18 | 340 / 891 |
| a compute paused | A; B | **2,290**; 750 | **11,837**; 1,306 | 35; 35 | 669 / 4,817; 493 / 953 |
| a page server killed | B | 824 | 1,485 | 13 | 417 / 1,013 |
| a page server paused | A; B | **2,167**; **1,372** | **4,665**; 2,425 | 15; 13 | 887 / 2,333; 490 / 3,039 |
| a log node killed | B | 958 | 2,092 | 14 | 451 / 596 |
| a log node paused | A | 847 | 2,421 | 16 | 2,022 / 3,521 |
| the leader killed | B | **1,470** | **3,807** | 15 | 580 / 2,894 |
| the leader paused | A | **1,242** | 2,589 | 17 | 584 / 3,222 |
| a gateway killed | B | **1,098** | 1,964 | 14 | 516 / 4,116 |
| a gateway paused | B | **1,872** | 2,939 | 12 | 391 / 591 |
| a page server paused, with a compute and the leader killed | B | 682 | 2,660 | 25 | 402 / 608 |

Only the rows that slow, kill or pause a compute took any writer over. None was taken over in a 4 s flood at nearly four times what the cluster could finish, on a slightly earlier build.

**The wakes' misses are unexplained.** They come in runs of consecutive storms, once with no fault, and the writers don't feel them. The killed leader had a successor within about 0.1 s. In run A the slow reads were on page servers that had no fault.
The first guess was that databases which are woken again and again earn a warm-up, but run B, on fresh ones, missed too. The store's machine or its tunnel is the other suspect.

The slow compute's miss is understood: its writers must all be elsewhere within 0.75 s, and finding the line slow and draining it takes longer.

The same storm ran in the simulator, where CPU is free, at the full rate, with 48 MiB databases, no sessions, and before the budget on moves. Its delays are random and its caps are for each connection, so those rows are only alike.

| fault | wake p99 | longest | writers' p99 |
| --- | --- | --- | --- |
| none | 510 | 646 | 2 |
| a compute cut from a page server; from two log nodes; from the gateways | 498; 505; 506 | 642; 580; 626 | 2 |
| a page server cut from the store; capped; paused | 550; 775; 539 | 1,129; 1,083; 1,230 | 2 |
| a compute paused; slow | 550; 596 | 1,009; 805 | 6; **211** |
| the leader paused; slow; with a slow disk | 540; 654; 505 | 876; 897; 580 | 2 |
| a log node paused | 508 | 572 | 2 |
| three cuts; three deaths | 572; 550 | 1,127; 2,380 | 2; 5 |

There is no sound table for one real machine. Other work kept its load between 70 and 290, and the p99 with no fault ranged from 0.7 to 10 s.

What each mechanism gains by itself wasn't separated, except that the cuts between nodes moved no writer, and so are the detours' doing. Nor was the cost of the stream's copy on the commit path measured.

## A cut that seemed not to be routed round

A tester's script cuts a compute from every log node, through a relay of its own, and on a busy machine it failed with "the catalog has no leader". The relay was at fault. It has one thread, and
read all of `/proc/net/tcp` for each connection that it hadn't seen. With 15,000 sockets on the machine, it carried no traffic at all for 56 s of the cut's 60, and for 31 s with the release before these fixes, which showed it fewer connections.
Once it asked the kernel for the one socket, the longest gap between commits was 3.1 s in both runs, against 2.4 and 4.5 s for that release.
