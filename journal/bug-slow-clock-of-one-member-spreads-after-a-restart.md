# One member's slow clock spread after a restart

Found by an independent test of the fixes to the cluster's clock.

**How it showed.** Everything restarted. One catalog member was 25 hours slow, and another stayed away and was retired. The cluster followed the slow clock, so a database that was deleted then was erased as soon as that clock was put right.

**Cause.** Two clocks that disagree leave the median open, and a starting node took the slower. That is safe for old deletions, but it misdates new ones. The guess was then told to other nodes as the cluster's time.

**Fix.** Each reading of a member's clock shows that member the caller's, and the answer says how many other machines agree with the member. A node that isn't yet sure of the time goes by the member with the most,
and only a sure node tells its time to others. Where no machine decides, as when just two are up, the members read the `Date` of an answer from the store. That counts for less, since a store may share a machine with a member.
With two machines and no store, nothing can tell which is right: the slower clock holds until a third answers, and no deletion is acknowledged meanwhile, since that needs the store.

An independent test of that fix put the store on the machine whose clock was fast, which then outvoted the right one and erased the trash. So a member doesn't count a store whose host is its own.

**Still open.** With two machines up and the store on one of them, there is no third clock. If the store is named by that member's host, the slower clock holds, and otherwise the store's does.
Expiring nothing until a node is sure would cure the second, and hasn't been tried. `one_wrong_clock_of_two_machines_moves_nothing_though_the_store_shares_it` is expected to fail.

**Not chosen.** The last time that the catalog recorded refutes only a clock that is slower than the outage was long. A clock that stood still while its machine was off is not.

**Cost.** A reading carries a machine's name and a time. A member that isn't sure reads the others every 50 ms, and while they disagree it asks the store each second. The stand-in store sends `Date`.

**Tests.** `gateway::clocks::other_machines_outvote_the_slow_clock_of_one_member_of_two`, `a_store_on_a_members_machine_does_not_back_its_fast_clock` and `the_store_outvotes_the_slow_clock_of_one_machine_of_two`.
