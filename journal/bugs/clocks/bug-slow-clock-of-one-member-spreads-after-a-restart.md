# One member's slow clock spread after a restart

Found by an independent test of the fixes to the cluster's clock.

**How it showed.** Everything restarted. One catalog member was 25 hours slow, and another stayed away and was retired. The cluster followed the slow clock, so a database that was deleted then was erased as soon as that clock was put right.

**Cause.** Two clocks that disagree leave the median open, and a starting node took the slower. That is safe for old deletions, but it misdates new ones. The guess was then told to other nodes as the cluster's time.

**Fix.** Each reading of a member's clock shows that member the caller's, and the answer says how many other machines agree with the member. A node that isn't yet sure of the time goes by the member with the most,
and only a sure node tells its time to others. Where no machine decides, as when just two are up, the time is disputed. The slower clock holds, so nothing expires early, and the leader refuses to put a database in the trash.
No commit is dated meanwhile, since a wake needs three machines.

**A failed attempt** let the `Date` of the store's answers decide between two machines. An independent test put the store on the one whose clock was fast, which outvoted the right one and erased the trash.
Ignoring a store on a member's own host didn't cure that, since a host has many names. So the store has no say.

**Not chosen.** The last time that the catalog recorded refutes only a clock that is slower than the outage was long. A clock that stood still while its machine was off is not.

**Cost.** A reading carries a machine's name and a time. A member that isn't sure reads the others every 50 ms. During a dispute a deletion gets 503 unless it erases, and a slow clock lets tokens outlive their time.

**Tests.** `gateway::clocks::other_machines_outvote_the_slow_clock_of_one_member_of_two`, `the_slow_clock_of_one_machine_of_two_dates_no_deletion` and `the_fast_clock_of_one_machine_of_two_erases_nothing_though_the_store_shares_it`.
