# One doubtful roll-over stops the whole catalog

The journal had it first, as the cost of [settling segments](../../decisions/commits/settling-segments.md).

**How it showed.** The catalog restarted while one database was rolling over, and a log node stayed silent. No database could wake. Beside a second bad disk, `nodes go-on` couldn't end that.

**Cause.** The fence had nowhere to keep a doubt, so it answered nothing until it had none.

**Fix.** The fence marks such a row, and goes on. Every change of a row passes one check, which refuses a marked row a new term, another open segment or a replica. The leader raises the same fence again for the marked rows, whenever a node's standing changes.

**Why it is safe.** The fence's argument needs two things: no `Switch` or take-over applies while it looks, and log nodes keep the unlisted segments. The mark gives the first. The second follows, since nodes drop those only for a later term.
Two kinds of evidence would fade while the catalog serves, so the mark keeps them.

- **The log disks of that time.** The table forgets a disk that is replaced, and an empty one would then pass for sound.
- **The segments that were seen.** If their only known holder falls silent too, they would seem never to have existed.

A later look also takes every node for restarted. A second fence and a rebuild wait by the same mark.

**One rule.** The take-over, the leader and the fence each decided which members to wait for. They now share `wire/src/awaited.rs`. An audit and a search for a hole have no such choice, since they do without no node that isn't retired. The restart gate asks about all machines, and not about a segment.

A doubtful wake [at first still held up the whole catalog](bug-one-wake-stops-the-catalog.md).

**Cost.** About 20 bytes for each log node in a marked row, behind version 8. While a row is marked, log nodes list their segments every 10 s.

**Tests.** `only_the_database_that_was_rolling_over_waits_for_a_late_log_node`, and `a_roll_over_stays_in_doubt_when_the_only_node_that_showed_it_falls_silent`.
