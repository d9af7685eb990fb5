# Followers of a quiet group kept the catalog's leader busy

An independent tester found it. 4,000 calls of `changes?group=` that got no change took 1.2 of the leader's cores while other databases of the team committed.

**Cause.** Each notice, and each watch that ended, woke every waiting call of the team. Each then took the bulletin's lock and read the table.

**Fix.** Calls wait by group and prefix, and a change looks up only its own. A call that is woken, or times out, skips to the first notice that concerned it. An ended watch wakes one call, which renews it.

**Tests.** `a_change_wakes_exactly_those_who_follow_it_and_tells_them_its_number`, and the cluster's tests of `changes`.
