# No term is given out twice

**Problem.** A catalog forgot a wake, and fenced its writer, which was paused. The next wake got the same term, and committed two rows. The paused writer then ran, found its segment sealed, and sent five uncommitted records to a new one.
At its next restart the catalog took that segment for a roll-over of the real writer, since one term has one history. The two rows were gone, with no report. It showed on real processes, with two old catalog disks, with one beside a given-up member, and with one flipped bit of a lone member.

**Cause.** [The fence](catalog-fence.md) raised a row's version and generation, but not its term.

**Rule.** A writer that makes records has a higher term than every writer that made records before it, whether or not the catalog remembers that one.

## Options

| option | verdict |
| --- | --- |
| use up the terms that the fence sees on log nodes | a restarted log node forgets an empty segment, so the fence sees none |
| have the fence raise every row's term | it would write ten million rows, and end the writer of every awake database |
| note every wake on log nodes | exact, but adds a sync to every wake |
| **count the fences, and let a row skip 1,024 terms for each when it next gets one** | chosen. The fence writes one number |

A row keeps its term, and gains `skipped_terms`. `read::entry` brings that up to date with the count of fences, so every copy that leaves the catalog says which term comes next. A wake that was under way names a term from before the fence, is refused, and is routed again.

## A forgotten take-over is a second mistake

Skipping keeps two writers out of one term, but not a writer out of an *earlier* one. If a take-over is forgotten, the row names the replaced writer again. That one rolls over from its sealed segment, and commits on in term t.
The forgotten writer can meanwhile send records of term t + 1 to a new segment, and a rebuild prefers the later term. A scene showed such a commit in an earlier term. It didn't go on to the loss.

| option | verdict |
| --- | --- |
| refuse each awake row's first roll-over after a fence | a drain, hours later, would fail requests |
| have the fence and the rebuild ignore segments of skipped terms | fails once the backup lacks the fence, and leaves terms out of order |
| **answer a `RaiseTerm` only once log nodes have noted it** | chosen. Take-overs are rare, and all that wait share one sync |

A forgotten suspend or hand-over needs no note, since its old writer has stopped for good before it is proposed.

## Why it is safe

A command is *witnessed* once log nodes on two machines have synced a note of its index. A restarted catalog hears all log machines but one, so if it lacks that command it is rebuilt. Suppose that a writer has heard of term T, and the catalog then restarts.

1. **It is rebuilt.** Every row goes to a new lineage, above all terms of the lost era. That was so before.
2. **It still has the command that gave out T.** Terms only rise from there.
3. **It has forgotten that command, and is fenced.** The command was a wake, since a take-over hears of its term only once that is witnessed. Let N be the next term of the row as the catalog has it, before this fence.
   - The table lacks no fence that came before T, since a leader gives out no term until its first index is witnessed. So the forgotten terms began at N, and rose by one.
   - A term that is a multiple of 1,024 is given out only once all earlier commands are witnessed. So only N itself can be such a multiple among the forgotten terms, and T < N + 1,024.
   - The fence makes the next term N + 1,024, which is above T.
   - The row has no owner, or one that proposed its suspend and so never serves again. No earlier term goes on.

A row that is created after a fence skips for all fences so far, since its `Create` may have been forgotten and repeated. A rebuild counts as a fence for the same reason.

**What other events do.** A restore and an erasure don't lower a term. A new leader knows nothing of its predecessor's notes, so it makes one as it starts. Tokens and budgets play no part.

## Three gaps that were closed later

The first version left three, which the second reading below still lists.

### The backup stood in for a slow note

If log nodes took over 2 s, the backup counted as the witness. But a restarted catalog passes over a store that is down, so step 3's premises could fail. Now only notes count, and "witnessed" means what it says above.

That alone would have stopped every take-over beside disks that take over 4 s for a sync. Two things made that wait endless, and both are gone:

- A note counted only within 4 s. A try now goes on for 120 s, beside a new one every 4 s.
- Each copy of a `RaiseTerm` asked for a note of a newer index. The leader now remembers the index at which it first saw the row in its present term, and all copies wait for that one.

That index is enough. For a take-over it is read after the command has applied, so it covers the command that gave out the term. For the end of a run it covers the row's last term, which is all that step 3 uses. Keying it by the command instead would be wrong, since a first copy can be refused and a later one apply.

### A rebuild lost a creation together with a fence

A rebuild counted as one fence, however many its backup lacked. A repeated `Create` then began at terms that the lost catalog had given out.

| option | verdict |
| --- | --- |
| skip for as many fences as there are missing commands | the only bound that the notes give, and it uses up a lineage at once |
| start every new row in the rebuild's lineage | imports upload under their generation before the row exists, so every later one would look like a rebuilt row |
| refuse ids that are older than the rebuild | rests on clocks, and ends imports that had not yet sent their `Create` |
| **refuse a `Create` that was first sent in another era** | chosen. Such a call already got `OUTCOME_UNKNOWN`, since its wait for the backup finds the era changed |

A gateway draws an id for one call, reads the era once, and puts it in every copy of the `Create`. So only a catalog of that era makes the row. A rebuild either finds the database, and gives it a new lineage, or never has it. So no row crosses a rebuild in its old lineage.
The leader makes the check, and not the state machine, so a replay of the backup is unchanged. It starts with the first fence or rebuild at version 9, since no term is skipped before that.
It rests on the rebuild's era being new, as does the restart of every compute. That fails only if the bucket is older than the last rebuild and no log node remembers that one either.

### Fences used up a lineage

A lineage has 2^24 terms, and each fence takes 1,024 of every row's, even of a row that is created later.

| option | verdict |
| --- | --- |
| a shorter run | only puts it off, and more wakes wait for a note |
| count no fence if no term followed the last | that is just what a catalog may have forgotten |
| refuse to start | needs an operator, who could only rebuild |
| **rebuild in place of the 4,097th fence, and count from one again** | chosen |

The count may start again since every row gets a new lineage, and no earlier `Create` is taken. A rebuild is always a safe answer to a restart: it is what a catalog does when it finds itself behind.
The salt and the fences then take at most a quarter each. A row that uses up the other 8 million terms is refused, since recovery takes a term's lineage for a rebuild's. One database could otherwise set off a rebuild of all.

Restores, erasures, tokens and budgets touch none of the three. A new leader has no remembered indexes, and notes its own.

## What is left

All of this starts at the cluster's version 9, since a compute of the release before doesn't skip.

## Tests

- The scenes in `forgotten_terms.rs` keep the forgotten writer paused with requests queued, and restart the catalog again. Before the fix, two lost both rows, one gave a term out twice after a forgotten fence, and one committed below a forgotten take-over.
- Further scenes there have a note that takes 12 s, a take-over beside syncs of 6 s, a creation that is repeated across a rebuild, and a catalog that restarts past a lowered limit of fences.
- The log's simulator has seeds whose catalog forgets wakes, and checks that no two writers make records in one term.
- `terms.rs` among the state machine's tests covers a whole run of forgotten terms, an awake row, and a repeated creation.

## The second reading

A second reader found no hole in the argument beyond those above, and ran the fix on real processes. No acknowledged row was lost.

| route | result |
| --- | --- |
| the five ways to the first bug, and their control | every row is there |
| the same, ending in a rebuild: with a backup that lacks the later wake, with uploaded rows, and with neither | every row is there, and none of the paused writer's |
| the same, with old disks at the second restart too | rebuilt, with every row |
| old disks after a take-over, a hand-over or a creation, with uploads failing | rebuilt each time, into later terms. No hand-over was forgotten unnoticed, so that step is only argued |
| 1,030 wakes of one database, with the backup failing at the end | the 1,024th took 13 ms, and its neighbours 5 to 9 |
| a rolling upgrade from 0.3.0 under writes, a log node's return and `finalize` while uploads fail, a restart, and a rebuild | all 821 rows are there, and terms skip only after `finalize` |

The time from a compute's death to the next commit was measured on a busy machine, with a development build beside the release build of 0.3.0. The first row is the median of 12, and the others are single runs.

| log disks and store | 0.3.0 | now |
| --- | --- | --- |
| sound | 70 ms | 68 ms |
| syncs of 0.5 s | 0.6 s | 1.1 s |
| syncs of 3 s | 7.1 s | 9.1 s |
| syncs of 3 s, uploads fail | 6.0 s | 10.1 s |
| syncs of 5 s, uploads fail | 11.1 s | over 45 s |

The last row is a new wait. A note counts only if it is synced within 4 s, and each copy of a `RaiseTerm` asks for a newer one. Longer patience for notes would end that wait, and would let the backup stop standing in. Dropping the backup alone would turn the wait into one for every very slow disk, so both stay as known issues.
The two other gaps stay too. A rebuild can't know how many fences its backup lacks, and to refuse a fence would stop the catalog. Those two and the new wait have tests that are expected to fail.
Two scenes tried to hide a take-over behind the backup, and neither did. With the catalog cut off from the log nodes, no take-over ended. With syncs of 20 s and a power cut, later commits were still of a later term, for a reason that wasn't found. That gap remains only argued.

## A second reading of the three later fixes

This reading was of the code and the scenes, and not on real processes. The scene of the repeated creation gave a term out twice once the leader's check was switched off.

| claim | what was tried against it | verdict |
| --- | --- | --- |
| only notes witness a term | a note that is merely heard isn't synced, but one that the leader leaves is. The remembered index is read after the row, and the table and its index change under one lock. A drained keeper hands on no such note, but a table that lacks the note also lacks the drain's end, and asks that node | holds, now that [arrivals are noted too](log-nodes-change-through-the-backup.md#the-note-is-required-too). Before, both keepers could be nodes that an old table lacks |
| a rebuilt catalog refuses the lost one's `Create` | every caller sends one id once, and draws a new id to try again. But the check began only with the first fence, and a rebuild that finds no backup has no version yet, so it counted as none | **refuted** for that case. A sender now names even era 0, and a named era is always checked |
| the catalog may rebuild itself after 4,096 fences | it might throw away a sound table for a backup that lags or is damaged. It doesn't: `reach::secure` first reads the backup back, and writes what that lacks. Rows whose count of fences is above the new one are all written again by `revive`. A rebuilt catalog can't loop, since its count is 1 | holds. That one restart waits for a store that takes uploads, and restarts every compute |
| a creation's note has its audit entries | a note that doesn't fit is refused, so the call gets `OUTCOME_UNKNOWN`. The note's index is read after the entry was recorded, so a backup that reaches it has the entry | holds |

A third reader found no hole either, and ran forgotten wakes and take-overs [on real processes](../../measurements/the-leader-and-its-terms-tested.md), with old disks, rebuilds and a store that was down. No acknowledged row was lost. Slow syncs and the limit of fences are still shown only by scenes.
