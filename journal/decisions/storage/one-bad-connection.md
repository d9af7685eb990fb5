# One bad connection, key or pipe stops nothing

Six faults had one kind: a node kept using something that had gone bad, though a sound one was there for the asking. Each was shown on real processes of 0.3.0.

| fault | what users saw | now |
| --- | --- | --- |
| One kept connection to the store answers 500 | every retry took it again, so 6 of 6 imports got 503 | a connection that has brought a 5xx is closed |
| A firewall drops the idle connections silently | a wake took 30 to 46 s, since each hedge took another dead one | 0.8 s of silence closes all that have been idle since that request left |
| One body stops half-way, or trickles | a wake took 30 to 70 s | the rest is asked for again |
| The store refuses a role's keys early | cold reads failed for up to 15 minutes | a refusal makes the node ask its provider, at most every 5 s |
| A certificate is renewed in place | the old one was served past its expiry | the files are read every 5 s, and a metric has the expiry |
| The reader of standard error stalls | the catalog's leader hung as it logged a death, and so did its successor | lines wait in a bounded queue |

A store that takes one change a second to each key also kept an erasure from ending. The trial of versioning now repeats its deletion alone.

## Choices

**Which connections to distrust.** Dialling anew for every hedge was the first idea. With a store whose latency varies widely every read is hedged at once, so that would cost a TLS handshake for each read. The pool instead takes silence as evidence about every connection that has not worked since. A busy node loses only its surplus, because the pool hands out the last used first.

**When a read is overdue.** It was 2 s, or twice the p99. A wake beside dropped connections could then never take under 2 s, so the floor is now 1 s. The repeat still draws on the budget of retries.

**When a body is late.** A deadline from the body's length was rejected without a trial: on a store that is short of bandwidth every body would pass it, and each would throw away what its socket had buffered. The rule is about progress instead, under 16 KiB in one overdue time. It is off while the node's bodies are slow in general.
That was not enough. The node learns that bodies are slow only from those that end, so on a store capped at 300 KB/s a restore left all its bodies at once, which wasted what the store had set aside for them. A body is now left only if no other has trickled meanwhile.
The scene that showed this still failed. The next guess was that a restore's rehearsal counts only the reads that have ended, so bytes now count while they arrive. That changed nothing. A trace showed the cause: another node was using the bandwidth, and a small read left its body after 1, 2, 4 and 8 s, each time for the back of the store's queue. A read now leaves at most one body.

**The log.** A queue for every kind of output would lose the last lines of a process that is killed, and would make a line appear after its effect. A file has no reader that could stall, so it keeps the direct write. `tracing-appender` was not used, because its flush prints to standard output when it times out, which may be the same stalled pipe.
A panic's report is still written directly, so an alarm ends the process 10 s later in any case.

## Left

A write that goes down a dead connection still waits 30 s before its retry. An export still sends nothing until it has gathered every page, which a proxy may not wait for. Its status and length aren't known before then, so the cure is to prepare it as a job.
The stand-in store has no faults that stick to a connection. The tests of these rules use listeners of their own.

## The second reading

The rule for late bodies takes another body's trickle as a sign of scarce bandwidth, but a stuck body trickles too. Of three that stick together the first is left, and the other two then hold each other until silence ends them. `several_bodies_that_stick_together_are_fetched_again` shows it. Telling the two apart needs a measure of the bytes that the node gets meanwhile.

A node's reason for refusing to start reached a pipe in three cases of three. The one test that changed expects 1,030 ms for 2,030, which follows the new floor and is as exact as before.

## Several stuck bodies, and silent exports

**The first body that is left is an experiment.** If its rest comes promptly on another connection, the store isn't short of bandwidth, and every body that is trickling follows at once. If it doesn't, they stay, as before. That needs no measure of bytes, which would say nothing on a quiet node. Three or twenty that stick together now end within 1.2 s on paused time, against 30 s. A store whose bodies are all slow still has only one left.

**An export** that isn't ready after 30 s begins without its length.

| option | why not |
| --- | --- |
| Prepare it as a job, and have the client poll | every client, `curl` too, would have to change, and a gateway would keep spools for clients that never return |
| Interim answers, such as 102 | the HTTP library can't send them |
| Send pages as they are gathered | the wiping of deleted text needs the whole file first |

Every SQLite file begins with the same 16 bytes, so those go out one every 50 s. That lasts 13 minutes, which at the measured rate gathers the largest file that can be imported. The price is that a later failure has no status or message. It breaks the connection, as one in the middle of a file always did, and the gateway logs it.
