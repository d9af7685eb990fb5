# Writers starve with too little CPU (open)

The project's own fault run found it, with the whole cluster on one core. One database's writers waited or were refused for over a minute.

**Cause.** That core commits 40 to 70 transactions a second, of 400 requests that are offered, so most must be refused whatever is done. What can be mended is one database getting no turn at all. [Two rounds of changes](../../decisions/commits/starvation.md) made the three known seeds pass.

**The attempt.** Lock holders spent nearly all their time waiting for pages. A transaction that its request began now [gives the lock up](bug-slow-lock-holder-starves-other-writers.md) in three more cases. The three starved runs were then made again at 539cc4a7, each for 600 s with power cuts.
Each had one core, which it shared with builds and other clusters. Earlier runs had a core to themselves.

| seed | the machine's load, on 32 cores | result |
| --- | --- | --- |
| 4234026092 | 50 to 90 | every promise held |
| 4234026093 | up to 270 | **failed** `Progress` twice: the nodes weren't healthy 120 s after a heal |
| 4234026094 | the same | **failed** once, for one log node. It found even its link to itself slow, and its calls to the catalog timed out |

No run lost a commit or gave a wrong answer.

**Why it stays.** Fifteen nodes and their clients had a fraction of one core. No design keeps a bound in seconds on an arbitrarily small share of CPU. Excess work is refused, as 5,946 writes were in the first run.

**Later.** With [measured waits](../../decisions/operations/overload.md#measured-waits) and thriftier scouts, a release build on one quiet core let each of the script's databases commit at least twice. That is one run, and the script is a closed loop, in which refusals can help little.
With [floods run apart](../../decisions/wakes/floods.md), 25 of the 40 committed nothing in one run, on a core that a build shared for part of the minute.

**Test.** `known-issues/writers_starve_with_too_little_cpu.py`, which depends on timing. On one shared core, 15 of its 40 databases committed nothing in a minute. With every core, each committed.
