# One member's fast clock spread after a restart

Found by an independent test of the fixes to the cluster's clock.

**How it showed.** Everything restarted, one member came back 25 hours fast, and another stayed away. All nodes took the wrong time, the trash was erased, and history expired.

**Cause.** Two clocks that disagree leave the median open, so the fast member kept its own. It then told that to every node as the cluster's time.

**Fix.** A node that no member can tell the time starts from the slowest clock that it has read, and moves only as far as a majority proves.

**Cost.** A wrong clock that was slow [then spread](bug-slow-clock-of-one-member-spreads-after-a-restart.md), until other clocks were given a say.

**Test.** `clock::median::tests::a_fast_member_that_starts_beside_one_other_takes_the_others_time`, in `tidewell-node`.
