# What the simulators run, and what they found

**Problem.** The risks are in hand-overs, which real processes reach a few times a second at best, and never twice in the same way.

The first simulator drove the log's state machines and mirrored the rest by hand. It ran 3% of the roles' lines, and the mirrors drifted: it
checked a way of making branches that didn't ship, and all its ordinary records were too large for its shared log files, so only restores reached those. Nearly
every serious bug was in what it left out: Raft, the restart gate, the rebuild, the transport and the gateway's retries.

## How to run the shipped roles

Only the last option was built. The others were weighed on paper.

| option | against it |
| --- | --- |
| an environment crate on tokio's paused runtime | Every spawn, socket and file goes through it, so it edits every role. Six threads (the executor's two, the log's disk, Raft's log, the store's index, heartbeats) need a second form, which is a mirror again. Hash seeds, openraft and SQLite still need the C library's `getrandom` and clock replaced |
| turmoil | The same edits. It also steps every host each millisecond, busy or not, and hyper's, reqwest's and the store client's sockets each need an adapter |
| madsim | It replaces tokio in the whole build, openraft's included, and has no threads |
| Shadow, or another tool that traps system calls | It isn't on crates.io, and it has no model of a disk |
| **define the C library's functions ourselves** | About 2,100 lines, much of it `unsafe`, and only for Linux with glibc |

The last is what madsim does for clocks and randomness, carried on to threads, sockets and syncs. Nothing can be left out by mistake, and the shipped binary has no
seam to pay for. The product needed three changes: the executor's timer goes through `nix` rather than raw system calls, the roles get their SIGTERM from the binary, and the transfers' threads can be started early.

**Threads.** Real threads that pass a baton would cost a switch in the kernel at each of a seed's 100,000 turns. Coroutines share thread-locals, which tokio can't bear. So each
coroutine borrows the thread-local storage of a sleeping real thread. A whole turn, with its work, takes 15 to 20 µs.

**Repeating.** Randomness and clocks sufficed, once addresses were fixed too, since `foldhash` seeds itself from those. One binary gave the same fingerprint on two machines, over 2 million turns.
It also kept it through rebuilds that only added log lines, which is how the hang below was found. Logging openraft's details changes a run, since those lines read the clock.

**Cost.** The profile is flat: the allocator has 12%, tokio 7%, SQLite 6%, the real kernel 20% and the simulated one 2%. Huge pages and a larger allocator cache saved about a
fifth, on a busy machine. Our guess that a release build would be three times as fast as a test build was wrong: it saves about 15% without LTO. The rest came from asking for less:
surges at an eighth of their size, short runs, and the wait for an empty store in one seed of four. A seed then takes about 1.8 core-seconds (AMD EPYC, release build).

## What it found

Seeds are those of the build at the time. None of these lost a commit.

| seed | what | fix |
| --- | --- | --- |
| 18, 80 | A gateway that had just started stamped a request by its own wrong clock, learned the cluster's time while it held the request, and said that the database was gone | it times the hold by the monotonic clock |
| 22288 | The same `404`, when the cluster's time stepped back to when the database was made | a gateway whose clock differs from the cluster's refuses the request instead. One whose clock happens to agree can still be misled |
| 878 | A checkpoint never ended, and fetched one block 1,028 times. A read that an eviction had disowned evicted again as it landed, which disowned the reads begun since. So while reads overlapped, nothing of that database stayed cached | a disowned read empties the caches, and disowns nothing |
| 3925 | A branch whose intention lapsed during a change of leader got `CONFLICT` | it is told to try again |
| 12241, 20789 | A deletion was acknowledged while its compute still held the log, because its time in the trash had ended meanwhile. The name stayed listed and taken | the gateway waits on the row, not on the trash |
| 28823 | The catalog never had a leader again. A learner held an entry that the leader had lost with its power, and the voters' restart gates waited to reach it | a learner's log sets no floor |
| 28955 | A replica's transaction was ended because it shared the wake of its name's earlier database | it looks the name up again, as other paths did |

For seed 878 we first blamed a cache that was too small for its blocks. The log of each read showed a cache of 10 MB that held 17 kB.

Four failures were the simulator's own: a duplicated descriptor kept a dead process's lock, unsynced files used up the real descriptors, a thread that all nodes share woke a dead one, and a grace time of 3 s put a deleted
database's last listing past the checker's patience.

## The long runs

| build | seeds | failed |
| --- | --- | --- |
| the first recipe, with longer runs | 100 | 3 |
| with surges and drawn settings | about 1,300 | 1 |
| with hot sets and links' health | 2,000 | 1 |
| with detours and the trash | about 14,800, on twelve 8-core machines in under 5 minutes | 25 |
| with every fix above | 1,500, and 40 more run twice, which all repeated | 0 |

Every failure that was replayed is in the table above, or was the simulator's own. The rest had the same message as one of those. **100,000 seeds have not been run**, and
a run of that size will probably find more, since three of the causes showed only once in those 18,000. It takes about 50 core-hours.

## Lines reached

By 400 seeds, without the scenes. Each line counts once, however many nodes ran it.

| catalog | compute | gateway | log | page | store |
| --- | --- | --- | --- | --- | --- |
| 89% | 91% | 81% | 94% | 95% | 87% |

The transport has 92%, the layers' reader and writer 92% and 96%, the engine 72% and imports and exports 56%. The largest gaps in the roles are the gateway's queue of wakes, its calls for teams and usage, and Raft's snapshots.

```sh
RUSTFLAGS='-C instrument-coverage' cargo build -p tidewell-sim
LLVM_PROFILE_FILE=/tmp/lines/%8m.profraw target/debug/tidewell-sim --seeds 400
llvm-profdata merge -sparse /tmp/lines/*.profraw -o /tmp/lines.profdata
llvm-cov report -instr-profile /tmp/lines.profdata target/debug/tidewell-sim crates/roles
```

## Old bugs, put back

| with the fix taken out | caught by | as |
| --- | --- | --- |
| the zombie's wrong page | seed 43 | `Contents` |
| the rebuild during a store outage | seed 2 of `troubled-rebuild` | `OneHistory`: a database is gone with its commits |
| the stale catalog survivor | seed 6 of `lost-catalog-disks` | the same |
| the early suspend | its scene | `Status` |
| the frozen branch | its scene | `Progress`: the branch can't be evicted |

The last two were not tried on drawn seeds. Each needs two or three faults within a few milliseconds of one call.

The two rules about pins moved to a scene as well, and survived it at first. Its databases compressed so well that their heads held everything, so a branch needed none of its parent's packs. And an epoch that a head
has just closed outlives that head anyway, so the race needs an older one. The two rules about which head counts are different: the one that was tried survived 200 drawn seeds. They need a late copy of a command, so they
stayed with the log protocol, where a page server's heads are now only names.

## The log protocol alone

It earns its place. A seed takes about 5 ms, not 1,800, and its hardest rules took 1,500 to 8,700 seeds to catch, with every step checked and single messages reordered. 100,000 of its seeds pass, and 41 of its 42 weakened rules are caught.
*A node that lost a record is not trusted* was caught at seed 75 before the heads were given names, and then survived 100,000 seeds, until [its damage was aimed](stricter-checks.md).
Its page server, gateway and store are gone, and with them the trait through which it ran the page server's keeper.

**Found in the writer**, all within the first 12,000 seeds. None lost a commit. Seeds are those of the simulator at the time.

| seed | what | fix |
| --- | --- | --- |
| 1182 | A writer fenced while it was suspending, in mid-roll-over, went on to propose its suspend, and panicked | ending clears the wish to suspend |
| 2085 | A power cut tore a batch, leaving records beyond a gap. The third node was retired. The take-over waited for ever for three answers | a retired disk counts as showing the gap, as an empty one would |
| 10371 | Two confirmations were lost while writes flowed. Each acknowledgement put off the resend timer, so reads starved | confirmations have their own time |
| 11135 | A take-over that had been superseded, and missed the news, kept sealing nodes that had been wiped since | it reads the row now and then |

The second changes a safety rule, which said that only all three answers can cut the log at a gap. Retiring a disk says that it will
never show anything, and a wiped node's "nothing" already counted as one of the three.

**A rule that was added.** A node that finds a damaged frame while running drops it. Its next answer to a seal would be trusted, and lack a record
that it had acknowledged. With the third node, which never got that record, that makes two trusted answers and a lost commit. The rule about gaps
doesn't help when the record is the last. So damage now costs the node its handle. Without that rule the simulator loses a commit.

**The teeth were blunt at first.** Of 39 weakened rules, four survived 15,000 seeds:

- *A handle dies with its process* needs an old `Open` to reach a node after its restart. Delays were never that long. Restarted nodes now hear old requests again.
- *A node that lost a record isn't trusted* needs damage in the newest record, just as a take-over starts. Damage is now aimed there.
- *Cut at a gap only if all three show it* changed nothing when removed. Trusted answers no longer have gaps, so two of them never show one, and in
  any other case all three are awaited anyway. The check stays as a second line of defence, and the weakening is now to cut at a gap that one answer shows.
- *A commit point is the segment's own* was weakened in a way that trimming hid. It is now weakened in the follower.

**Limits of `healthy`.** The simulator allows a second disk fault once the catalog calls every log node healthy. Two cases had to be excepted when
writing that rule, because the catalog can't know of them: damage that nobody has read yet, and a segment that is open on the nodes and not yet in the row.

The rule itself once went wrong, at seed 146,557 of 200,000: a take-over never ended. The simulator had emptied one log disk 0.3 s after destroying another of the same
segment, which the promises exclude, and the take-over rightly refused. The catalog had never heard of the destroyed node's last process, and the rule took that for
having declared the node dead. It now asks about the node. As many runs as before reach a second disk fault: 1,059 of the first 3,000.


**The log simulator after the fixes of 0.2.0.** The first run of the slow range failed at seed 1000025810, where [writers kept rolling over](../../bugs/log/bug-busy-log-nodes-keep-writers-rolling-over.md).
With that fixed, 100,000 seeds from 0 and 100,000 from 1,000,000,000 keep every promise. Each of the 47 weakenings that are tried on it is caught within 9,000 seeds.
One of them, on trimming, had stopped compiling, which `teeth.py --check` doesn't see, and was mended. The nine that are tried on scenes and whole clusters were run later, several to a build, and each was caught: six by their scene's first seed, and the rest within 44 seeds.
