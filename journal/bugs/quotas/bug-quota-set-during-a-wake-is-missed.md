# A quota that was set during a wake was missed

Found by an independent test of teams and limits. Eight databases that were waking when their team got a quota of 1 MiB each grew
by 20 MB.

**Cause.** A primary believed its placement, which is older than its wake, and the gateway found no owner to tell.

**Fix.** Before a team's database first grows under no quota, it reads the team again. It waits only 200 ms for that, since a team
with no quota must not need the catalog. An answer that is older than a telling can no longer lift the ceiling.

**Cost.** One read of the catalog in the first commit of a wake that grows a team's database. If the catalog is slower than 200 ms
just then, the database can grow until it answers.

**Test.** `isolation::quotas::a_quota_that_is_set_during_a_wake_binds_that_database`.
