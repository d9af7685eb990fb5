# Two full log disks stopped their databases

Found by an independent test of the log and the catalog.

**How it showed.** Something else filled the disks of two members. Nothing committed for 45 s, though four other nodes had room.

**Cause.** `Busy` ended a member's silence, and lag was measured against a commit point that couldn't move. So the segment seemed to have no trouble.

**Fix.** A member that has refused for its whole time counts as useless, if it says that its disk is cramped or a peer has taken the record. Other refusals mean that uploads lag everywhere, and don't count. If all three refuse, the writer leaves at the slow pace, so that a fleet of small disks makes no storm of roll-overs.

**Cost.** Nothing measurable.

**Test.** The scene `slow_logs::a_writer_leaves_two_members_whose_disks_something_else_has_filled`.
