# The fault run, and what it found

## The problem

The simulator runs the protocols' state machines. It doesn't run SQLite, the gateway, the caches, the transport or a real
file system. The promises needed a check that knows only the
outer interface.

## Decisions

**Answers name their state, so there is no search.** A general checker of serializability has to infer an order. Here each
write adds a journal row with its position and its predecessor, and each read returns the position, the journal's end and a
digest of cells whose values depend on every earlier write to them. The check is then a map from position to state, a few
running bounds for real time, and one replay. Only restores and `VACUUM` leave no row; a bipartite matching gives each such
position a request of its own. No search-based checker was tried.

**Proxies, not network namespaces.** Namespaces with blackhole rules were possible here, but they need `ip`, and
privileges or user namespaces. And dropping packets one way soon stalls TCP both ways. A proxy needs nothing, and holds back
one direction for as long as it likes and then delivers it, which is what the zombie tests need. It has to learn who is
calling: reading `/proc/net/tcp` took 24 ms on a busy machine, once for each connection.

**Loss of power on one machine.** Real machines couldn't be had for the first hour, so `--power-loss` gives each node an
ext4 image and, to cut its power, mounts a copy of the image instead. A trial by hand showed that an unsynced overwrite and
an unsynced new file were dropped, and a synced file kept.

**The schedule is data.** At first the faults were drawn as they were carried out, and two draws looked at the clock, so a seed
didn't repeat its run. Now a plan is made from the seed alone. It spaces disk losses by its own waits, which real time can only exceed.

**Some faults are aimed.** Three of the bugs and mistakes below needed a coincidence that random faults seldom or never gave. Each now has a scene
that lines it up with random details, and leaves the verdict to the ordinary checks.

## What it found

No run lost a commit, showed a partial one, committed a refusal or gave a stale read. All of these are fixed (as are two later ones, at the end of this page),
except perhaps the stall under wrong clocks, which three runs after its last fix didn't show.

| found by | what was wrong |
| --- | --- |
| the first run, and most of the next nine | A gateway that had cached a deleted database's route refused the batons of its successor, with status 400 in the middle of a transaction |
| 3 of those nine | The gateway resent a replica's request inside an open transaction, which then failed as a reused baton |
| a 2-minute run | When a gateway died, its queued `BEGIN IMMEDIATE`s each still got the lock and held it for 10 s. Three blocked a database for 30 s |
| clocks up to 5 minutes off | A suspend stalled for over 120 s. The catalog held work to be due that the page server's clock didn't. Making brought-forward work due on every clock took it from ten databases in one run to one in two runs. Then the catalog put off any due time that a page server had just set, and three runs passed |
| the first 31-minute run, twice in 200,000 commits | **A wrong answer.** With the store paused for 35 s, page reads failed, and `integrity_check` swallowed the error and reported a sound database as damaged. It needed a fault longer than the read's time-out, which only 3 of that run's episodes had |
| a 13-minute run, seed 3721902708 | With the store stopped for 150 s just after every node had restarted, 289 requests to 7 databases got a bare `SQLITE_IOERR`, which isn't documented and gives no time to retry, in place of `UNAVAILABLE`. They ended with the fault. Since d285485, opening a connection prepares a statement, which reads the schema, and a failure there lost its reason |
| c667e10, seed 1060532066 | A catalog member lost power about 0.7 s after its first start on an empty folder, with its disk stalled from the first 20 ms. It never started again, since redb writes a new file's magic number last. The file is now made under another name. The false starts that were added for this found it again on the old code, after 235 s |
| 13ebf46, seed 2573652084 | A create was still running when its gateway's 5 s after SIGTERM ran out. It got an undocumented `INTERNAL`, which hid that it might have happened. It is now `OUTCOME_UNKNOWN` |
| d4f62b5, seed 221025276 | A create got `CONFLICT`, though nothing conflicted. All three catalog members had restarted during the call, with clocks that moved their median on by over 5 minutes, so its announcement must have lapsed. It is now `UNAVAILABLE`. Both have [tests](stricter-checks.md#scenes) |

## What it missed

Reading the code found a wrong answer that no run had: a zombie's open read could be given its successor's page
([uncommitted-positions-name-nothing.md](../storage/uncommitted-positions-name-nothing.md)). It needs a compute cut off from the log and
the catalog but not from its page server, and a read that stays open across the take-over. Drawing that partition at random
was not enough: the reads were short, and their results too small to stall a cursor. So the run was tried on a build with mistakes put in.

| mistake | caught by |
| --- | --- |
| that bug, put back | Not by the first aimed zombie, which suspended the successor to have its commit uploaded, and went on to the next fault before the cursor had ended. With an export in place of the suspend, and a wait for the cursor: `Contents`, at one of two zombies in 200 s |
| an answer doesn't wait for the commits that it saw | Nothing, in 100 s with 13 losses of power. The confirmation of a read follows the records, so both must vanish in the instant before a sync. With stalled disks: `OneHistory` 363 times and `RealTime` 137 times, in 120 s |
| a socket swaps neighbouring requests; a baton's state is dropped | `Streams`, for both, within 15 s |
| the status call doesn't ask the compute | `Status`, within 20 s |
| a read-only token may write | `Access`, within 5 s |

The check of revoked tokens, and `Status`'s rules other than staleness, were tried on made-up histories only.
The run doesn't rebuild the catalog. Its losses of power don't tear writes; the simulator's do.

## Where the check itself was wrong

Each of these raised a false alarm. All four were reviewed apart from their author.

- A replica that is asked for no position may show a new database before its schema's commit. That one case is now allowed.
- A deleted database's baton fails with status 400 over HTTP, but as a statement's error on a WebSocket. Both now count as
  "gone", and only once a delete has been sent.
- A restore can get `SQLITE_BUSY` as status 409. Looking at that showed that `SQLITE_BUSY` was accepted from anyone at any
  time, so it now needs a wait of 30 s or a deferred transaction.
- That stricter check then met a fault of the record's: a failed step of a create was recorded with no duration.
  Such a step is now also tried again after `SQLITE_BUSY`, and each attempt is still checked.

The harder load raised three more while it was being written, on b2d1a8a. These were not reviewed by anyone else.

- An error's message is cut at 4,096 bytes, so the failing write now reports only a position and a state.
- The stand-in store ends on a full disk, as log nodes and catalog members do. And a catalog member's reason was not among its
  log's last four lines, so all of that process's log is searched.
- One run (seed 3363823626) failed `Progress`, on a machine with a load of 190 on 18 cores, where any request took 100 to 200 ms. A delete of
  115 cold rows, each with overflow pages, held the write lock for over 45 s, which fits one page being fetched at a time. The limit was
  kept, later runs were given a larger share of the CPU, and it didn't recur. Such a delete is still slow where fetches are.

## The long runs

Debug builds with optimization, on 6 cores of a busy 32-core machine, or on 11 virtual machines of 1 or 2 cores.

| run | faults | acknowledged commits | result |
| --- | --- | --- | --- |
| 31 minutes, b32c4e9, seed 324096872 | 1,274 | 200,089 | the `integrity_check` bug, twice |
| 30 minutes, 0bcd8af, seed 1011513743 | 1,096, of which 260 cut power | 201,676 | every promise held |
| 30 minutes, 1c037ca, seed 1667219967 | 932, of which 242 cut power | 206,899 | three alarms, all from the record's missing durations. Neighbouring events show waits of 30 s |
| 30 minutes, c1302f0, seed 2711019001 | about 1,450, of which 370 cut power | 216,707 | every promise held |
| 13 minutes, 302920d, seed 1789852606 | about 650 | 106,898 | every promise held |
| 13 minutes, 302920d, seed 3658021534 | about 480, of which 102 cut power | 92,767 | every promise held |
| 13 minutes, 302920d, seed 3721902708 | about 520 | 104,716 | **failed**: `Errors`, 289 times, all `SQLITE_IOERR`. Every other check held |
| 7.5 minutes, with that fixed, on the same seed | not the same schedule, so the unit test is the evidence for the fix | 71,382 | every promise held |
| 11 machines, 6 minutes, 1c037ca | a log machine destroyed; 7 losses of power, 3 of them on all servers; 3 partitions; 2 slow disks; a pause; clocks up to 80 s off | 44,476 | every promise held |
| 11 machines, 68 s, 1c037ca | 8 losses of power on all servers | 10,466 | nothing lost, but 2 of 7 branches by timestamp began 4 commits early |

The three 13-minute runs ran side by side.

The 68-second run asked for timestamps without `--skewed-clocks`, so it took the machines' clocks to agree within 2 ms. The two
that were measured afterwards were 34 and 56 ms from the client's. A compute 17 ms ahead explains both breaches, and several
hundred such points were right on one machine. But the computes' own clocks weren't measured closely, and the run wasn't repeated.

A later review found no other cause in the code that stamps commits and looks times up. The run's record was gone, but the
computes' logs had 27 cases of both being told to drop the same database. The second compute logged it a median of 93 ms after the first
when it held the replica, and 14 ms after when it held the primary. If the delay between primary and replica is the same either
way, their clocks were about 50 ms apart, so they can't both have been within 2 ms of the client's. That supports the
explanation, but doesn't say which was ahead of the client.

## The runs with surges and aimed faults

Release builds without LTO, with `--power-loss`, on a busy 32-core machine while the commit path, uploads and layouts were being changed.
Some also had other cache sizes, thread counts and history windows. The checker grew meanwhile, so an earlier seed gives another schedule today.

| commit | seed | minutes | log limit, clocks | faults (losses of power) | acknowledged commits | result |
| --- | --- | --- | --- | --- | --- | --- |
| 0865780 | 3001299269 | 8 | 32 MB, skewed | 195 (46) | 80,873 | held |
| 9be1003 | 4278111157 | 8 | 16 MB, skewed | 164 (43) | 83,174 | held |
| beeb6e5 | 574151468 | 8 | 16 MB, skewed | 227 (42) | 121,201 | held |
| c667e10 | 1060532066 | 8 | 32 MB, skewed | 215 (43) | 64,991 | **failed**: `NoCrash` and `Progress`, from the first start |
| 5201199 | 803109185 | 8 | 8 MB | 337 (79) | 130,637 | held |
| b43da3d | 3191945765 | 8 | 64 MB, skewed | 211 (35) | 126,285 | held |
| feaffca | 504849021 | 8 | 16 MB, skewed | 183 (32) | 107,117 | held |
| ad8e7ef | 109847251 | 8 | 32 MB, skewed | 257 (70) | 72,396 | held |
| f91e7ea | 1974853550 | 8 | 8 MB | 248 (69) | 93,011 | held |
| 13ebf46 | 2573652084 | 8 | 64 MB, skewed | 249 (66) | 109,402 | **failed**: `Errors`, once (`INTERNAL`) |
| 8f3f13a | 2055618650 | 8 | 16 MB, skewed | 341 (87) | 140,462 | held |
| d4f62b5 | 221025276 | 8 | 32 MB, skewed | 420 (114) | 143,264 | **failed**: `Errors`, once (`CONFLICT`) |
| 7644ba1 | 1314191545 | 30 | 16 MB | 1,180 (323) | 422,708 | held |
| 7644ba1 | 2745247390 | 30 | 32 MB, skewed | 1,180 (352) | 474,351 | **failed**: `Status`, twice (the early suspend) |
| 6739793 | 444067925 | 1 | 32 MB, skewed | 27 (6) | | stopped unchecked, since the commit lacked the fixes that it was meant to try |
| 24fdd32 | 3397462541 | 30 | 16 MB | 1,521 (457) | 511,431 | held |
| 24fdd32 | 4234026092 | 30 | 32 MB, skewed | 1,149 (297) | 455,300 | **failed**: `Errors`, once (the missing window) |
| 24fdd32, with a trial fix for the suspend | 2745247390, from episode 50 | 6 | 32 MB, skewed | 207 (47) | 116,754 | held |
| the same | 541324010 | 6 | 32 MB | 276 (59) | 101,208 | held |
| 131a139, real machines | 1001089305 | 5 | | 24 | 52,121 | held |
| 2b0c55c (nodes as at 24fdd32), 13 machines | 606108142 | 8 | no skew injected | 39 (26) | 128,571 | held, and its record was checked again |
| 85cf24b, 13 machines | 1332033375 | 6 | | 30 (22) | 66,910 | held, and its record was checked again |
| 85cf24b | 2745247390 | 30 | 32 MB, skewed | 1,521 (453) | 515,969 | held |
| 85cf24b | 4234026092 | 3 of 30 | 32 MB, skewed | 85 (16) | 47,641 | **crashed**, in the lab's own code |
| 85cf24b | 4234026092, episodes 40 to 176 (it had failed in 104) | 19.5 | 32 MB, skewed | 976 (276) | 384,921 | held |
| 85cf24b | 447910021 | 30 | 16 MB | 1,784 (491) | 496,102 | held |

The two failures on 7644ba1 and 24fdd32 lost nothing and gave no wrong data. Both are fixed in 85cf24b, in the gateway alone.

- **The early suspend.** Two suspends returned 200 with acknowledged commits still only in the log. A compute had just restarted, so the first guess was
  that the new process holds nothing and says so. That was wrong, and 4a78312's message repeats it: such a process answers "not here", and the gateway asks again.
  In the record the missing commits came after the restart, and then two computes were cut off from the catalog. A writer that is waiting for the catalog to record its
  suspend, and learns of a later term, ends as suspended. The gateway then uploaded only to the row's position, which lags until the take-over ends.
  It now asks for a confirmed position first, as a branch does, which is right whatever the compute said.
  The bug showed in one episode of about 670, so a run that passes says little, and the evidence is two tests. With the fix taken out,
  `hand_overs::a_suspend_that_a_take_over_overtakes` failed 5 times in 6, with the run's own breach, and the test of the first guess,
  `sleep::a_suspend_just_after_its_compute_restarted`, never did in 6. With the fix each passed 13 times in 13.
- **The missing window.** A restore got `OUTSIDE_HISTORY` with the catalog's own words, which give the positions but not the window. Only the compute's
  pin can be refused so, and only once the gateway's is gone. Every catalog member lost power during the call and came back with another wrong clock, so that pin probably lapsed.
  The gateway now words this refusal too. [A scene](stricter-checks.md#scenes) makes it recur.

**The run that crashed** was the lab's own fault. The store ended on a full disk while its volume was being frozen, and the thread that noticed
tried to thaw it first. A lock now orders the two (23d7f89), and a 75-second run from that seed's episode 12 held. The crashed run's record stops short, and fails `Contents` and
`Positions` over 7 writes that others saw in its last 3 s. A request is recorded when it ends, and these have no entry. It counts neither way.

**The simulator**, beside these. Its seed 146557 made no progress: it emptied one log disk 0.3 s after destroying another, while the catalog still
listed the first as alive, which is outside the limit of one disk at a time. It had taken a process that the catalog never heard of for one
declared dead. With that corrected, and reviewed apart from its author, seeds 0 to 199,999 passed, and as many runs as before (35%) lost a second disk. All 43 weakened rules were caught,
the last at seed 35,955.

## A second reading of the promises

The README and docs were read again for promises, and each was looked for in the checker's code. These had no check, or no load that reached them.

| gap | what was added | shown to fail by |
| --- | --- | --- |
| No cold database was read by a join through text keys, which is most of the scout's work | two families of about 30 MB, whose tables follow the model's cells through triggers | four kinds of spoilt row in plain SQLite, and a made-up history. No wrong node was built for it |
| About 40 databases never filled a wake queue, or gave a dead node much to hand over | 200 more, wanted at once, and a queue of 48 on one gateway. A 12-minute run then refused 2,137 writes as `OVERLOADED`, where 30 minutes had refused 25 | |
| A replica could be stale by any amount, so nothing was asked of it | `Freshness`, once replicas had a lease | ee53e23, before the lease, in each of three short runs |
| Usage | `Usage` | a catalog that adds each report's whole total: 15 times in 30 s |
| Lists and quotas | `Lists` | a catalog that allows one database too many: 18 times in 30 s |
| A database's revoked token, on new and on open streams | more for `Access` | a compute that ignores the token's epoch: 114 times in 30 s |
| Objects that outlive their database | `Leftovers` | a page server that skips one purge in sixteen |
| A catalog member was never replaced | retirement, and a newcomer on the same address, followed by the episode's faults | |

**A wrong guess.** The large databases were first audited as the small ones are. `integrity_check` looks up a row for each index entry, which with an 8 MB cache
took longer than any gap between faults, so a 2-minute run made four joins. They are now scanned a table at a time against the cells, and
`integrity_check` runs on their exports.

### The starved run

Seed 4234026092, which had crashed the lab, failed `Progress` on ee53e23 after 10 minutes. The machine's load was 110 to 146 on 20 cores, and Linux shared
them out by process session, so all 15 nodes together got as much as one compiler run. In a like run their threads waited four to nine times as long as they ran.

- In one database a `DELETE` of 88 rows held the write lock from about second 400 to 610, and ended 9 s after the load did. The other committed
  over 40 times while its line stayed longer than 30 s, and the probe never got a turn.
- Writers in line got the documented `SQLITE_BUSY` after 30 s. No answer was wrong, and no documented bound was passed: a holder's waits for pages have none.
- With the whole cluster on one busy core, a fetch took 170 to 300 ms on average and brought about four pages. A delete follows each row's overflow chain, so that
  fits a lock held for minutes, though the failed run's own fetches weren't measured.

The check was left as it is, and the limit is now in promises.md. The later runs start each node with `setsid`, so that each gets a share of its own. That makes the
failure rarer and doesn't mend it. Since da266b0 a scan, a delete's included, follows the overflow chains of its coming leaves side by side,
which goes at the likely cause, but is no cure for starvation. With the same seed, and the whole cluster and its clients on one core, ee53e23 failed `Progress` at 301 s and f078e31 at 199 s.
In the latter the database went on committing, but single writes took up to 38 s, others in line got `SQLITE_BUSY`, and the probe was among those. Every other check held in both.

[A later trace](../commits/starvation.md) found where the time went, and mended several causes.

Small caches still cost much. In one run's last stage, about 45 databases were read whole at once through page caches of 16 MB, and a few reads passed the client's
45 s before their second try took 5 to 10 s.

### The runs

Release builds without LTO, with `--power-loss` unless noted. The first five had one share of the CPU for the whole cluster.

| nodes as at | seed | minutes | log limit, clocks | faults (losses of power) | acknowledged commits | result |
| --- | --- | --- | --- | --- | --- | --- |
| ee53e23 | 4234026092 | 10 of 30 | 32 MB, skewed | 80 (16) | 54,723 | **failed**: `Progress`, twice (above) |
| ee53e23 | 4234026092 | 1 of 30 | 32 MB, skewed | | | stopped unchecked, since it was starved too |
| ee53e23, new checks | 209679322 | 2 | 32 MB | 68 (14) | 14,051 | **failed**: `Freshness` and `Errors`, both from stale replicas, which that commit allowed |
| the same | 4187445606 | 2 | 32 MB | 38 (9) | 20,314 | **failed**: `Errors`, likewise, and `Progress`: a full read of 2 MB timed out at 45 s, for 2 minutes. Probably starved too |
| the same | 4187445606 | 1.7 | 32 MB | 75 (18) | 28,475 | **failed**: `Freshness`, likewise |
| ee53e23, on one core | 4234026092 | 3 | 32 MB, no losses of power | 45 | 10,803 | held |
| ee53e23 | 4234026092 | 30 | 32 MB, skewed | 869 (227) | 329,625 | held |
| 092c164, new checks from here on | 2423088885 | 2.5 | 32 MB, skewed | 142 (48) | 42,060 | held |
| 092c164 | 4086838020 | 3 | 32 MB | 57 (18) | 31,281 | held |
| 9ee9daf | 3201193548 | 12 | 32 MB | 303 (75) | 128,373 | held |
| ff9c658 | 896094365 | 12 | 32 MB, skewed | 328 (80) | 144,275 | held |
| c95a7f6 | 4069275646 | 12 | 16 MB | 514 (152) | 160,226 | held |
| 05b4352 | 940311032 | 12 | 32 MB, skewed | 385 (102) | 127,921 | held |
| 05b4352 | 2232773179 | 10 | 32 MB | 322 (82) | 144,254 | held |
| f77b7be | 232144494 | 8 | 16 MB | 372 (107) | 138,805 | held |
| 0d164d6 | 30196297 | 7 | 32 MB, skewed | 404 (107) | 156,642 | held |
| a786dce | 4234026092 | 13 of 30 | 32 MB, skewed | 404 (104) | 183,287 | cut short for a later commit, before the read from cold. Its record held |
| a786dce | 1336330207 | 13 of 30 | 16 MB | 484 (129) | 168,750 | cut short likewise. Its record fails `Contents` and `Positions` in its last 1.1 s, over writes that were under way and so have no entry. Without that second it holds |
| a786dce, 13 machines | 1348402730 | 8 | | 38 (15) | 122,431 | held, and its record was checked again |
| f078e31, 13 machines | 4155940211 | 8 | | 37 (19) | 135,376 | held, and its record was checked again. An earlier start was ended by its script before any fault, and kept no record |
| f078e31 | 4234026092 | 30 | 32 MB, skewed | 1,148 (323) | 514,909 | held |
| f078e31 | 622285945 | 30 | 16 MB | 1,483 (408) | 485,205 | held |

The last two ran side by side, and each replaced 8 catalog members. The new faults changed what a seed draws, so only the runs on ee53e23 without the new checks
repeat seed 4234026092's earlier schedule.

## A third reading of the promises

| gap | what was added | reached, in a 90-second run unless noted |
| --- | --- | --- |
| Protobuf and version 1, which the gateway parses and writes again | the same mix of requests on top of the JSON load, so every check covers them | 1,470 and 418 commits, and `OUTCOME_UNKNOWN`, refusals and aborts in both |
| The quota of stored bytes | `Quota` | 110 refusals. Over several runs the fullest of 163 teams held 97% of its quota |
| The expiry of tokens | more for `Access` and `Errors` | 416 requests turned away |
| A window that changes | `Window` | 49 changes |
| Torn writes | `--torn-writes` | about 50 torn files each of log nodes and catalog members, in 10 minutes |
| A rebuild, from a backup that many leaders have written | `--rebuild-catalog` | about 250 databases |

Each new check has a test on made-up histories with one thing wrong. None was tried on a node with a mistake put in, and none has found a breach.

**Tearing needs a sync that waits.** A killed process finishes its sync first, and on a frozen volume its write never starts, so neither leaves anything to
tear. The image now lies on a second volume, and that one is frozen. Tearing at half of the schedule's own losses of power then gave one torn file in
23 losses, and 17 in 49. So every loss tears, and each episode ends with one on a healed cluster.

**Three faults of the run's own.**

- The rebuild first came after the read from cold, and the log nodes never turned healthy. That stage empties every log disk, and eight databases that only
  serve the tests of tokens were still awake. The rebuild now comes first, which also leaves it commits to find in the log.
- A probe for progress was dropped unrecorded when its 120 s ran out. In one run a write that nobody had recorded showed, with a number
  from the moment when the last probe began. Probes are now recorded whenever they end.
- A tear could leave a file at any length up to the written one. It left a new catalog member's `state.redb` at 36,352 bytes, which redb refuses, so the member never
  started again. But that file grows only by `ftruncate`, which ext4 and XFS make whole or not at all. A torn file now has its synced length or its written one.
  So a file that grows by appends no longer ends between the two, though its new sectors may be zeros.
  A review apart from its author found one lasting file that does, the catalog's `raft.log`, whose reader drops a short last frame as it does a spoilt one.
  In a trial on c90db12, all three members' logs ended inside a frame, at nine lengths in turn, and the cluster started each time with nothing lost. A unit test now cuts the file at every length of its last frame.

### The runs

The machine's load was 100 to 340 on 18 cores. Release builds without LTO started each node with `setsid`. The debug runs are the test itself, with one share of the CPU for the whole cluster.
A *short* run is the test's size: 50 s, 8 families, a herd of 24, 150 transactions a second, and no losses of power. The longer ones with losses had `--power-loss`.

| nodes as at | seed | minutes | options | faults (losses of power) | acknowledged commits | result |
| --- | --- | --- | --- | --- | --- | --- |
| 8135f6d, without the new checks | 211627895 | 10 | | 380 (93) | 153,429 | held |
| 8135f6d | 2417864531 | 1.5 | | 107 | 24,297 | held |
| 8135f6d, through `load` | | 0.5 | skewed | 1 kill | over 8,500 | held |
| 8135f6d | 3504211655 | 2 | torn, rebuild | 55 (23) | 26,658 | **failed**: `Progress`, from the rebuild's first place |
| 3278680 | 2744945451 | 3.3 | torn, rebuild | 158 (49) | 34,108 | held |
| 3278680 | 2240845598 | 10 | torn, 16 MB, rebuild (not reached) | 204 (69) | 116,069 | **failed**: `Progress` (a slow line, below), and `Contents` and `Positions` from the unrecorded probe |
| 3278680, debug | 2118190344 | short | | | over 7,000 | **failed**: `Progress` (a held lock, below) |
| 3278680, debug | 12 seeds | short | | | | held |
| 3278680 | 4 seeds | short | | 185 | 37,453 | held |
| ca41051 | 363992584 | short | | 54 | 10,608 | **failed**: `Progress` (an old snapshot, below) |
| ca41051 | 24 seeds | short | | 1,139 | 251,073 | held |
| 1f416ad | 4 seeds, and one in debug | short | | 173, in the four | 48,743 | held |
| 1f416ad | 2519265210 | 10 | torn, rebuild, skewed | 200 (67) | 123,457 | held |
| 6487410 | 2192133977 | 10 | 16 MB | 293 (87) | 111,765 | held |
| 38327a5 | 267163048 | 7 of 8 | torn, rebuild (not reached) | 208 (74) | 159,110 | **failed**: `NoCrash`, 13 times, and `Progress`, from the impossible length |
| 66c2b1d, with whole lengths | 267163048, from episode 19, where it had failed | 1.7 | torn, rebuild | 100 (36) | 31,133 | held |

None of the three failures of `Progress` that were the nodes' own gave a wrong answer. Their causes weren't measured in those runs.

- **A held lock.** After a flood, one database made no commit from 64 s to past 100 s, and acknowledged none until 177 s. Its writers got `SQLITE_BUSY`, as in the starved run.
- **A slow line.** One database committed about once a second for two minutes, with its line 30 s long. The probe got `SQLITE_BUSY` three times.
- **An old snapshot.** A flood rewrote a database under a long read. With all other load ended, each of that read's statements took about 17 s for under 1 MB, so the
  load didn't stop in 120 s. The read then woke the database after its eviction, and the run emptied its log disks, which failed the read from cold too.

## The last runs

Release builds, on 8-core AMD EPYC virtual machines that ran nothing else, or on 14 machines of 1 to 4 cores. Those of c90db12 and d8b5796 were run and checked apart from the code's authors.
d8b5796 fixed the scout's timer, so they were repeated on it. No run failed or was stopped.

| nodes as at | seed | minutes | options | faults (losses of power) | acknowledged commits | result |
| --- | --- | --- | --- | --- | --- | --- |
| 13293d6 | 922810579 | 10 | torn, 16 MB, rebuild | 257 (102) | 112,774 | held |
| 13293d6 | 1722502882 | 10 | skewed | 477 (121) | 157,889 | held |
| c90db12 | 3018493374 | 30 | torn, 16 MB, rebuild | 1,006 (364) | 403,443 | held |
| c90db12 | 4234026092 | 30 | skewed | 962 (256) | 376,542 | held |
| c90db12, 14 machines | 3680096938 | 8 | | 35 (18) | 163,896 | held |
| c90db12 | 2240845598 | 10 | torn, 16 MB, rebuild | 437 (146) | 178,033 | held |
| c90db12 | 2118190344 | short | 4 cores | 23 | 8,958 | held |
| c90db12 | 363992584 | short | 4 cores | 55 | 17,814 | held |
| c90db12 | 12 seeds | short | 2 cores | 528 | 101,346 | held |
| c90db12, debug nodes | 34 seeds | short | 2 cores | 1,305 | 264,778 | held |
| d8b5796 | 3185332293 | 30 | torn, 16 MB, rebuild | 1,151 (417) | 490,626 | held |
| d8b5796 | 4234026092 | 30 | skewed | 962 (256) | 371,930 | held |
| d8b5796, 14 machines | 347747733 | 8 | | 32 (10) | 176,750 | held |
| d8b5796 | 2240845598 | 10 | torn, 16 MB, rebuild | 431 (144) | 163,768 | held |
| d8b5796 | 2118190344 | short | 4 cores | 25 | 9,396 | held |
| d8b5796 | 363992584 | short | 4 cores | 55 | 18,690 | held |
| d8b5796 | 36 seeds | short | 2 cores | 1,617 | 300,011 | held |

Among the runs on d8b5796, each 30-minute run had 8 cores to itself, and the 36 short runs shared 8, four at a time. The 14 machines had 1 or 2 cores each,
and 4 for the load; their faults were losses of power, partitions, pauses and slow disks. Acknowledged commits are the sum of the outcomes `write: ok`,
`write in protobuf: ok` and `write in version 1: ok`.

```sh
tidewell-faults run --seconds 1800 --power-loss --seed 3185332293 --log-disk-limit-mb 16 --torn-writes --rebuild-catalog
tidewell-faults run --seconds 1800 --power-loss --seed 4234026092 --skewed-clocks --faketime /usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1
tidewell-faults load --seconds 480 --seed 347747733 --skewed-clocks --gateways http://a:7070,http://b:7070
taskset -c 0-1 tidewell-faults run --seconds 50 --families 8 --herd 24 --rate 150
```

On those two commits every record of 8 minutes or more was checked again, and no node of the 14 machines ended by itself. Their load had `--skewed-clocks`, but no clock was set wrong.

The three seeds that had failed `Progress` on a busy machine held here. These machines were idle, so that doesn't show the fixes to be the reason, and
[on one core](../commits/starvation.md) a run can still fail. The longest wait after a heal or for the read from cold was 45 s, against limits of 120 s.

A verdict says little if the load never reached a promise. This is what seed 3185332293 reached:

| promise | reached |
| --- | --- |
| commits last, and wakes show them | 767 torn files; 242 databases read whole from primary and replica after the rebuild, and again from cold; 11,025 commits whose client wasn't told |
| one writer | 16 aimed zombies, and 174,522 reads of primaries |
| replicas | 76,687 reads answered, with 47,535 sent with a minimum position and 349 as a replica's first |
| overload | of the JSON writes, 13,440 refused as `OVERLOADED`, 241 as `UNAVAILABLE`, and 116 aborted |
| points in history | 1,406 branches and copies (752 by position, 254 by time), 682 restores, 471 exports; 1,186 windows set, and 660 points said to be outside one |
| tokens and quotas | 12,915 requests turned away, and 9,727 more as expired; 2,764 writes refused by the quotas of 492 teams |
| streams and management | 5,007 looks at a stream's state, 7,266 at a status, 3,671 at usage, 1,690 lists, 2,040 deletes |

## Real clients, and lost catalogs

**The problem.** a34308e passed every run above, and still committed half a transaction for a Python retry loop, and lost commits when two catalog disks went or the
store failed during a rebuild. The run's own client never reuses a stream after an error, and its plan loses one disk at a time and rebuilds only in a calm.

**New kinds of episode, and not new draws in the old plan.** One more draw would have changed every recorded seed's schedule. The new kinds have a generator of their own, and a test
holds the mixed episodes to the old plan.

**Real clients make ordinary writes.** A sum of balances would find half a transfer, and nothing else. Instead the run feeds each client the model's statements one at a time, so each
try is a write in the record and every check applies. The journal's row goes last: as the first statement, its key would fail the second try and hide the bug behind an error.

**What a rebuild may lose.** Teams, settings and new databases' names aren't promised. Excusing each answer that such a loss can explain would have blunted `Errors`, `Lists`, `Window` and `Quota` for the whole run.
So those calls are held back for the length of the episode, which makes two databases of its own and accepts either name for them. Only `Usage` has an excuse.

| episode, at the test's size | seed | on a34308e |
| --- | --- | --- |
| `lost-gateways` | 1 | `Contents` 81 times: Python's second try committed the first one's changes too |
| `lost-catalog-disks` | 2 | two databases gone with their commits, and a third stuck |
| `troubled-rebuild` | 3 | `OneHistory` 367 times, `RealTime` 212, `Access` 4 (a revoked token worked), and five more promises |

**What they found.** The first runs against the rebuild that reads the log nodes lost no commit in ten losses of the catalog. They failed on deletions that the load happened to make while the backup was refused:

| breach | cause |
| --- | --- |
| `Lists`, `Deletion`: a database came back after its 204 | The gateway's wait for the backup named no command. It was sent again to the rebuilt catalog, whose backup was whole. Revocations waited in the same way |
| `Errors`: a database came back as `DAMAGED` | Its objects were purged before the backup had its deletion |

Each episode now begins a deletion and two revocations at that moment. With both mended, seeds 2 and 3 held for 150 s each, through seven losses of the catalog.

A run of 5 minutes with real clients, and with lost gateways as every fourth episode, held, with 2,314 commits through those clients. An ordinary run of 10 minutes (seed 1536901001, debug nodes, on a machine at ten times its
cores' load) failed `Progress` alone. The last read of a 64 MB database with 1 KiB pages outlasted its client's 45 s, since `integrity_check` follows scattered overflow chains in 25,000 fetches, one after another. I took it for a regression, but
a debug build of a34308e needs 49 s for the same file, where this one needs 46.

## A throttle that outlived the heal

Six runs of 10 minutes at bb931a6, with release nodes on a busy machine:

| run | seed | acknowledged writes | result |
| --- | --- | --- | --- |
| one core, power loss | 4234026092 | 23,238 | **failed `Progress`**, and nothing else |
| one core, power loss | 4234026093 | 31,854 | held |
| one core, power loss | 4234026094 | 21,108 | held |
| power loss | 3467444616 | 124,563 | held |
| ordinary | 1536901001 | 113,191 | held |
| real clients and every kind of episode | 1361286028 | 152,783, and 3,784 through those clients | held, through ten losses of the catalog |

In the failure, the lab sent a throttle of 100 KB/s to a paused store, and the request timed out. The store applied it after the heal's calm settings, so it stayed on: the store's files grew by 1 MB in each 10 s from then.
A deletion waits for the catalog's backup, so none ended. A script that does the same saw that order in 3 of 150 tries. The lab now keeps such a request open, and a heal waits for it before it calms the store.
The plan, the limits and the seed are as they were.

With that, and the [wider window](../wakes/read-scheduler.md#the-window-switched-the-hedges-off) of 3c7c305, seed 4234026092 held on one core with power loss (18,413 writes answered `ok`), and so did the ordinary run of seed 1536901001 (166,841). Each ran once.

## After the fixes, on 163b985

| run, by someone who didn't write the code | result |
| --- | --- |
| 1,200 s, seed 214775659, with power loss, torn writes and a rebuild: 66 episodes and 402,840 acknowledged writes | **Failed** `Errors` once, through [a gap in the checker](../../bugs/tools/bug-checker-blames-a-namesakes-cancel.md). Its record passes the mended one |
| four records of clients, with 43,986 commits under 134 faults, judged by a separate checker | Every promise that it checks held. It leaves out speed, wrong clocks and the published clients |

The log simulator's seeds 0 to 99,999 passed on the same commit, and so did the whole simulator's 3,000,000 to 3,009,999.

## After more fixes, on 21706f6

| run | result |
| --- | --- |
| 900 s, seed 206041379, with power loss, torn writes and rebuilds, by someone who didn't write the code: 32 episodes and 208,619 acknowledged writes | Every promise held |
| eight records of clients, made independently too, and judged by separate checkers | Every promise that they check held. They leave out speed, wrong clocks and the published clients |
| the simulator, from seed 712,791,000 | 1,134 seeds passed, and the run stopped at one that [**failed** `Progress`](../../bugs/log/bug-evicted-database-needs-its-log-disks.md) |

## The last checks

Nobody who wrote the code made the runs on dfb80bb or later. They used release builds, on a machine at up to four times its cores' load.

| commit | run | result |
| --- | --- | --- |
| 4b79d0f | 1,800 s, seed 161486854, with skewed clocks, real clients and losses of the catalog: 58 episodes | Every promise held |
| | the simulator, from seed 912,000,000 | About 9,600 seeds passed before it was stopped by hand |
| 87b87fb | 11 records of clients, with about 117,000 commits under 477 faults, judged by separate checkers | Every promise that they check held |
| | the 229 scripts of earlier bugs | 222 passed. Two show known issues. Five no longer fit the system, and their mended copies pass, but one showed [a wrong answer](../../bugs/catalog/bug-made-database-is-called-unmade.md) |
| dfb80bb | 1,800 s, seed 1106490087, with power loss, torn writes, a rebuild, undeletions, cancellations, damaged objects and ending tokens: 104 episodes and 599,407 acknowledged writes | Every promise held |
| | 1,800 s, seed 403551481, with skewed clocks, real clients, lost gateways, lost catalog disks and troubled rebuilds: 55 episodes and 530,984 acknowledged writes | Every promise held |
| | the simulator, 20,000 seeds from 913,000,000; the log simulator, 50,000 each from 6,000,000 and 1,006,000,000 | All passed |
| | eight records of clients, with 31,104 commits under 255 faults | Every promise that they check held. One made only 93 commits, through a slow relay of the harness. With that mended it made 7,195, and held |
| | the 229 scripts | 221 passed: the same seven didn't, and one more **failed**. Beside another team's cold queries, wakes had a p99 of 3.7 s against a limit of 2 s, at a load of 100 on 32 cores. Two runs of each commit in turn on a quieter machine gave 0.93 and 0.96 s, beside 1.2 and 0.81 s for 87b87fb |
| | the README's first command and its examples in a clean clone, and an install from a local git URL | They work |
| f708dc3, with one more fix | the same two fault runs, on seeds 582585944 and 890131845, and four records of clients | Every promise held |
| | the simulator, from seed 914,000,000 | 6,000 seeds passed, and the time ran out |
| | the 229 scripts, at a load of over 100 | 220 passed: not the same seven, nor two more. One couldn't set up its case, and then passed twice on each commit. The cold queries' **failed** again, with 3.4 s. Under that load dfb80bb then gave 3.4 s, and this commit 3.1 and 1.5 s. It had no quiet run |

These checks leave out speed, cost and scale. The fault runs don't put back two log disks or an old copy of the bucket, which most of the [known losses](../../../README.md#known-issues) take.

## After the fence, stamps, rewinds and holds

These ran on release builds, on a machine at a load of 50 to 100. Later commits fixed what testers found.

| check | commit | result |
| --- | --- | --- |
| 225 earlier testers' scripts | 1be2d6a | 224 pass. The one on partial cuts failed, and passed unchanged in a network namespace of its own: its relay stalls while it scans a machine's many sockets |
| the 14 scripts of 3674eee's losses and wrong answers, and their controls | 1be2d6a | all pass |
| three records of clients, of 240 s each: 30,573 commits and 129 faults | 1be2d6a | no promise broken |
| 100,000 seeds of the log simulator, from 257480000 | e3b1fc4 | pass |

The records have no old log disks, accepted losses, holds, upgrades or vectors in them. Scenes and episodes cover those.

Each mechanism had a tester who hadn't written it, and each found at least two bugs. Most of those fixes then had another tester, who found more in exports, in erasures on versioned buckets, and around rewinds.
