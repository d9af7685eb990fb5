# A take-over's dropped segments filled the log

Found by the log simulator's seed 1,000,039,138. Nothing is lost.

**How it showed.** Each new segment of a take-over was refused at the 27th of its 32 tiny records, in a log of 24 KB.

**Wrong guess.** That [the bound on a tail](bug-tail-outgrows-a-small-log.md) should count frames and padding. With those a copy takes about 6 KB, so two fit easily.

**Cause.** There were four. The writer had given up two slow segments, and two nodes had missed both `Closed` notices, which were sent once. A node keeps an unlisted segment of the row's own term, since it may yet be listed.
Only an upload or a later term would have freed those, and both waited for the take-over. That rule and the single notice are older than [shared messages](../../decisions/commits/request-cost.md), which only changed what the seed does.

**Options.** A node could drop a term's unlisted segments at that term's next `Open`, but an `Open` can be late, and the node doesn't know which are listed. A new term after many failures would free them too, but slowly, and a serving writer would have to stop.

**Fix.** The writer remembers what it has dropped since its last `Switch`, and repeats those notices to the members of each new segment. A writer that has dropped nothing sends nothing more.

**Test.** That seed. Afterwards 100,000 seeds passed: 20,000 plain ones, 70,000 harsh ones, and 10,000 with two old disks.

A node that had restarted [ignored such a notice](../0.3.0/bug-restarted-node-keeps-a-dropped-segment.md).
