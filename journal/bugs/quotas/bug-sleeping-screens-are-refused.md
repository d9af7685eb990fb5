# A team's sleeping databases were followed only two at a time

An independent tester found it. Of 40 screens on sleeping databases of 9 MB, 20 got 429.

**Cause.** Every read first waited for a cache of 256 MiB, and was refused without one.

**Fix.** A snapshot of the newest state takes no cache. Any other read waits 0.5 ms for each commit of its backlog, up to 5 s, and then goes without.

**What failed.** The first fix never waited, and took whatever room was free. Eight small backlogs then took 4.0 s in place of 8.8. But four of 12,000 commits took 66 s in place of 16, since a small cache expands an epoch for each page. With the wait they took 15.5 s. Those runs compare a debug build with a release, on busy cores.

**Tests.** `gateway_work::slow_followers_of_sleeping_databases_keep_no_other_from_being_read`.
