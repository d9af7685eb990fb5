# What the simulator runs, and what it found

**Problem.** The protocol's risks are in hand-overs, which real processes reach a few times a second at best.

**Options.** Running the real roles on a simulated runtime would cover their glue too, but they use threads, files and SQLite, and
none of that is deterministic. So the simulator drives the state machines directly, at about 7,000 steps and 6 ms a seed.

The page server was a model at first: a head was a list of records. That tests trimming, and nothing about what may be deleted. Its real
decisions live in the layers library, which is async but needs only a store. Running each of its calls to completion on an in-memory
store, with delays and faults between the calls, kept replay exact and raised the cost to about 10 ms a seed. Branches, restores,
large transactions and garbage collection now run as shipped, and every page is compared.

The keeper, which orders those calls and the catalog's, was still a copy: a state machine that spelled out each of its awaits. The two had drifted.
The copy purged a database after one listing where the keeper takes two, and didn't back off. Turning the shipped keeper into a state
machine would have made it harder to read, so it stayed async and got a trait for the clock, the catalog and its server. The simulator polls it, and each wait
on that trait is a place where anything can happen.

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

**The long run.** Seeds 0 to 999,999 at commit 262e2bb: 8.7 billion steps, 44 minutes on eight threads of a busy machine, and no failure. After the writer
learned to spread over zones, and the simulator's nodes got some, 100,000 more passed. All 43 weakened rules were caught, 39 of them within 2,000 seeds. The
hardest, a confirmation that ignores the new segment of a roll-over, took until seed 28,747. So the 3,000 seeds of `cargo test` would miss some of them: after a change to the
protocol, run 100,000.
