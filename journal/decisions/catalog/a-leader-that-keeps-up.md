# A leader that keeps up with a lost zone

**Problem.** On [300 storage machines](../../measurements/count-again.md), a zone's loss at the peak of a storm made databases wait 15 to 34 s. The leader topped out near 4,000 commands a second on three of its eight cores.

## Reproducing it

`ceiling zone` runs three real members under 636 pretended nodes. 43,000 databases are awake, 20,000 of them have a request each second, and 1,000 more wake each second.
Then the leader is paused and a third of the nodes fall silent. That leaves 14,300 take-overs, 14,300 new page servers and 43,000 segments to move and repair.

The members and the pretended fleet shared four cores of a busy machine, so every figure here is bounded by their sum, and not by the leader alone. The old build made busy databases wait up to 13.5 s, with a median of 7 s.

## What the profiles showed

I expected the thread that applies commands to be the limit. **That guess was wrong:** for six seconds the old leader applied almost nothing, while it used 1.6 cores.

| cause | now |
| --- | --- |
| A new leader reviewed the rows of *every* node at its first heartbeat, and again at each verdict on its links. It read them under the desk's lock | Unchanged nodes' rows are reviewed at leisure, and a verdict that changes no standing reviews none. Rows are read away from the desk |
| Each of 50,000 chores was a task. Every verdict woke all that paused, and every call under way. Each took the lock and read its row twice | An agenda lists them, and only those under way have a task. One that its row no longer needs just leaves the list |
| A placement took 70 µs, under the lock. A busy leader finds every node slow beside the quickest, so the search went round the whole ring twice | Among 32 nodes or more, slow is judged by the median, and the window doubles only twice. A database that need be near nothing starts from a drawn place |
| Raft's tasks queued behind 10,000 routes. In one second it applied one entry, and in one run the leader lost its office twice | Raft has two threads and links of its own |
| The applying thread waited for the desk, and reviewed each row itself | It leaves changes in an inbox. Routes take the desk only to choose nodes |
| Half of a follower's CPU went on flushes, since each changed row has a compressed block to itself | While entries are full, flushes wait, for up to 10 s or 65,000 rows. The same rows change three or four times meanwhile |
| The thread that reads ahead unpacked blocks whose rows were cached | It skips those |
| A command built the set of its row's duties ten times, and each key's comparison followed a pointer | Duties are compared in place, and short keys lie in their map's nodes |
| A call's task held several copies of its future. 13% of the leader's time was the kernel clearing fresh pages | The future is boxed |
| Each step of a take-over was announced to the compute that had made it, and each page server got a call for each row | Owners hear of their own commands twice a second. Once over 16 nodes are being called, a page server's rows gather for 250 µs for each further one |
| Repairs and roll-overs took their turns beside take-overs | Only 16 of each are under way while take-overs, new page servers or commands queue |

## What it gained

The changes went in as two steps, so none has a figure of its own. The first was the agenda, the inbox, the scans, the announcements and the drawn place. The second was the rest of the table.
Each row is one run with 100,000 rows, and runs with one letter were made in turn. Other work took a changing part of the cores, most of all in C.

| | commands in the first 4 s | all taken over, s | all have a page server, s | busy databases' median and longest wait, s |
| --- | --- | --- | --- | --- |
| before | not counted | 27.2 | 19.4 | 7.0, 13.5 |
| after the first step | 8,809 | 15.5 | 12.3 | 2.9, 8.5 |
| after both | 24,937 | 9.4 | 5.7 | 1.8, 5.0 |
| with the rule on zones | 21,743 | 11.8 | 8.4 | 1.8, 6.2 |
| B, before | 9,965 | 22.9 | 16.1 | 4.2, 10.2 |
| B, now | 33,398 | 8.3 | 7.1 | 1.2, 4.0 |
| C, before | 4,612 | unfinished when stopped | the same | |
| C, now | 22,230 | 13.9 | 9.1 | 1.9, 7.1 |

Applying now takes 33 µs for a command here, which would allow 30,000 a second. The four cores run out first, at 10,000 to 14,500.
[On real machines](../../measurements/count-a-third-time.md) the leader answered 16,000 to 18,000 a second, where it had answered 4,000, and no database waited over 3.7 s.
**The aim of 10,000 take-overs in a second is missed.** Those that a client waits for end within about 3 s, and the rest take a few more.

In a closed loop of wakes without a fault, a command took the leader 236 µs in place of 300, in one pair of runs.

**The price** comes after a rush. The table's file was 5% and 27% larger in two runs, since larger flushes leave more room behind. Raft's log is also cut later, so an empty member once replayed it for 8 s where a snapshot takes 1 s.

## Two faults in the verdicts

**Healthy computes could be replaced.** My first pretended computes reported their links to the lost zone as cut, which real ones do if the leader is slow to answer them. Five such links make a compute's plight hopeless, and the lost computes, which complained of nothing, counted as better off.
So the new leader replaced all twelve healthy computes. Merely silent links had them passed over, in favour of the dead. A complaint about a node that is overdue with the leader too now counts for nothing.

**A new leader blamed a compute that only stalled,** since a node's stalls came only with its heartbeats. Each node now tells every member too, in steps of 8 ms, when that changes. A new leader is then as patient as the last.
I didn't put the figure in the table, where each change would cost a command and news to the whole fleet.

That patience would have slowed the verdict on a lost zone, whose machines are at their busiest. So there is one more rule. Once over half of a zone and at least twelve of its nodes are missed, while three quarters of the other nodes answer, that zone's nodes get only the least patience.

## Why this is safe

No command, and no rule by which one applies, has changed. The leader's decisions were never replicated, and a wrong one costs only time. Four things needed care.

- **No chore is missed.** Reviews follow the order of the changes, so a row's last review is of its last version. A scan reads rows away from the desk, and passes over any that was reviewed meanwhile. A chore reads its row again before each attempt.
- **An operator sees no stale health.** `GET nodes` first reviews all that is in the inbox. A node's own record is still taken in before its command is answered.
- **Names and departures** are still noted before a command is answered, under a lock of their own, which a route holds while it reads its row.
- **A route may be a moment old,** as it always could be by the time that it arrived. The compute's command names the row's term.

A restore, an erasure, a token and a budget are commands like any other. A new leader has no agenda or inbox, and finds its chores in the rows, as before. A flush that waits makes a restart replay more of the log: at most 10 s of it.

## Not built

| option | why not |
| --- | --- |
| One command for all of a dead page server's rows | Applying is now under a fifth of the leader's work, and each row must still be changed and announced |
| A take-over in one command | The term must be raised before the seal, and the segment's end recorded after it |
| A lane for take-overs that a client waits for | The leader starts only 256 of its own while commands queue, so a client's waits behind at most one entry of those |
| Decoded rows in the cache | Decoding is a tenth of the leader's time, spread over all its threads. An awake row would take three times the memory |

## The second reading

The argument holds, and [real processes](../../measurements/the-leader-and-its-terms-tested.md) showed no lost chore, lost or doubled command, or missing audit entry, also beside 937884c9.

- No kind of chore can starve another, since each has its own turns and keeps at least 16. A scan passes a row over only for a review that saw the changed fleet, and a newer change of that row is then still in the inbox.
- A batch of audit entries that is refused in part is sent again whole. That is safe: an entry is keyed by its id, and a late copy can't replace a status. The old release takes such batches too, and `Stalls` waits for version 9.
- Stalls only lengthen the patience for a missed node, so they can't keep a silent one alive past the usual deadline.
- The rule for zones counts nodes that died long ago. So while most of a large zone stays dead and isn't retired, its other nodes have the least patience, and count as missed whenever the rule begins to hold again. That can cost a needless take-over. Four tries caused none that lasted.
- A team's window takes a quick refusal for a quick catalog. This was only read.
