# Where a roll-over closes the old segment

**Problem.** A log node fixes a segment's first position when it opens it, because it takes only the next position and
messages can be reordered. The old segment keeps committing while the three `Open`s are in flight. So by the time the
new segment exists, the writer's commit point c' may be past the c that the new segment follows. Closing the old segment
at c and proposing at once would lose c+1..c' if the writer then died: they were acknowledged, the row says that the old
segment ends before them, and the new one doesn't have them yet. This came up while writing the state machine, before
anything ran.

**Options.** None was measured; the choice rests on what each does in the bad case.

1. Freeze commits from the first `Open`. Simple, but a roll-over that is merely prudent (one node of three is dead, two
   still commit) then stops the database for as long as no third node answers. With thousands of databases rolling at
   once, that is exactly when `Open` is slow.
2. Let the first append set the first position. A node that sees the second append first then starts one late, and its
   "everything up to here is synced" is false.
3. Keep committing, keep the records from c+1, and propose only once two nodes of the new segment hold everything up to
   the commit point. From the moment that the new segment is open, a commit needs two nodes in each.

**Choice.** The third. Every acknowledged record above c is on two nodes of the new segment before the catalog can hear
of it, which is the property that closing at the commit point gave. It also made wake, roll-over and the end of a
take-over one procedure: open, catch up, switch. A wake has nothing to catch up, and a take-over catches up to the last
record that any node held.

**Consequence.** A new segment's first position can be at or below the uploaded position, and the catalog must accept that.

**Zones didn't hold.** Placement ranks log nodes by zone, and a test of that passed, until on a loaded machine a segment opened with two members in one zone.
Either a spare had stood in for a node that took over 20 ms to answer, or the compute hadn't heard of the third zone yet. Both are right, since a wake shouldn't wait. The fault was that nothing
ever moved the segment afterwards, which also meant that every database kept two copies in one zone after a zone's outage. Now that is the mildest cause for a roll-over. It
asks only the best three, and is tried once for each view of the fleet, because a node that is alive but out of this compute's reach would otherwise cause roll-overs for ever.
