# Going on without nodes after a power cut

**Problem.** After a power cut, one log node that stayed down gave 503 to half of 600 databases, and one catalog member to all. `nodes list` failed too, and four clients in five were told only that the database couldn't be reached.
The way out was a `retire` for each node, which can't be undone, though such a machine may come back an hour later.

**What no rule can do.** A commit on two of three disks can lie wholly on one that is silent and one that has gone back. So waiting stays the default, and the work was to make the wait visible and its end cheap.

## Where "given up" is kept

| option | verdict |
| --- | --- |
| reuse `retire` | the disk can never be used again, and two of them call for `accept-loss` |
| a flag in the node's record, which computes get with the fleet | no promise may depend on a fresh fleet. A cut-off compute would excuse a node that had come back and taken commits. An old catalog disk would bring the flag back too, and the restart gate needs the word before any command can commit |
| each member's memory, and a mark in each row whose take-over needs it (chosen) | the word ends when the node answers that member. The mark names one segment, which is being sealed. It costs one more batched command for each such take-over |

At first only an answered call ended the word. A scene then had a node return for 100 ms, take a commit and die between two calls, and it was still given up. Any change of the node's record now ends the word too.

The price of memory is that a second power cut needs the command again. That is right, since the node's return may be what an old disk has forgotten.

A node that is given up counts as the one bad disk. So a take-over does without it only if the other two answer from their own disks, and a gate of three only if no member is empty. The timer therefore loses nothing beside a disk that is *known* to be old or empty.
A rebuild's census doesn't take the word: with two log machines silent it could drop commits that only they have, with every disk sound.

## The roll call

Each member counts, for every node that it may have to wait for, the time of the calls that went unanswered. One count serves the timer, the list, the refusals and the speed of recovery.
Separate timers in the gate and in the leader would have run one after the other: 30 s for a setting of 15.

Dead machines are silent, where killed processes refuse, and each step had its own time-out for silence: 1 s for each of the gate's rounds, 1 s for the witnesses, 2 s in the fence and 1.75 s for a new leader's verdict. Those steps now skip a node that the roll call has missed for 2 s.

That still left 5.7 simulated seconds from the command to the first answer, of which the catalog took only 1.5. Nodes look for the leader by trying members in turn, and each try of the silent one waited 3 s for its connection. A try now moves on after 100 ms if the link isn't open yet, which is safe because nothing has been sent.

## Five members

Three of five hold an entry, so one silent member and one old disk leave a holder. Two exhaustive models checked the rule before it was built.

| the restarted member | a forgotten acknowledgement | a forgotten vote |
| --- | --- | --- |
| asks three, and raises no term | loses an entry | loses an entry |
| first raises their terms by one | passes (terms are one flag there) | loses an entry: the silent member stands in just that term |
| first raises them by 4,096 | passes, 492 states | passes, 2,225 states |
| asks two, and raises them | loses an entry | passes, against our guess |
| asks three of six, and raises them | passes | passes |

openraft refuses a candidate's term while it has a leader. So a running member is given an empty append from a leader with the id 0, which no member has. A pledge still goes first, since it deposes nobody.

With two old disks beside the silent one, the witnesses and the fence protect commits, as they do when most disks are old. The silent member may then return with an applied entry that the log lacks, on which openraft used to panic. It now starts afresh.

### A member that was passed over can lead

The gate used to reach every voter, so the next leader always knew that a rebuild or a fence was due. A reading of the code found that passing over a running member broke this, and neither model covers it.
In a scene, four of five disks went back, and the store was down, which held up the rebuild. The fifth member, which had been paused, then led the old table, and an acknowledged creation was gone with no report. On real processes a revoked token worked again too.
A first scene held the rebuild up with silent log nodes instead, and passed: the table is emptied before they are asked.

| option | verdict |
| --- | --- |
| the members' calls for pledges carry the finding | an election can come before the next call |
| members refuse a candidate that doesn't know | it may have the only log that can win |
| each vote carries it, and counts only once the candidate has stored it (chosen) | a majority knows, so every winner hears it |

A second scene had that member skip the fence, because its log had commands past the others' end, which a leader takes for a fence already raised. No commit was lost there.
A voter that has had no entry since the restart now moves that end to its candidate's. At worst that raises one fence too many.

Sixteen power cuts of five real members had found neither fault. Each had a silent member beside one or two old or empty disks, and the silent one returned only once the catalog served.

## The needless rebuild

A retired member counted as an empty log, so the weakest majority was that member and the one that had lagged, and the third's applied index showed them to be behind. A silent member now counts as long as the newest log.
That gives up one witness of an old disk, which the fence has since made redundant for commits.

## Refusing at once

Holding a request for 20 s hides a short wait, so a gateway refuses at once only after 5 s of silence, and not if the timer is about to end the wait. It still asks the computes first, since an awake database needs no catalog.
A catalog that has lost its majority while it ran keeps the hold, because the member that says so may itself be the one that is cut off.

## Result

Three zones, 18 nodes, and 600 databases that each commit once a second, with the store at 50 to 300 ms. Each figure is one run, on 32 cores at a load of 60 to 130, and is the time until the last database had committed again. No run lost a commit.

| missing after the power cut | from `nodes go-on` | from the cut, with a timer of 15 s |
| --- | --- | --- |
| a log node | 0.9 s | 16.0 s |
| a log node and a member | 5.7 s, and the command took 2.6 | 18.4 s |
| a zone | 4.4 s, with its nodes silent | 19.8 s |

Five members that lacked their leader took 8.2 s from their start, with no timer and no command. The list took 0.2 s at most without a leader, once the members had been up for 2 s.
