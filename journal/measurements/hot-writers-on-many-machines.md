# Hot writers on many machines

## The questions

One machine carries ten realistic hot writers with a commit p99 of 15.5 ms. [Three storage machines](../decisions/commits/ten-hot-writers.md) carried their 30, but with a p99 of 3 to 5 s.

1. Did the balancer's moves cause those waits, or the time that the hosts withheld, or something that only a real network shows? One machine shows none of it. Three storage machines are again the fewest that can tell.
2. Does the load that they carry grow in line from 10 storage machines to 30? One machine has the cores for about 20 writers, and these need 100 and 300.

## The runs

A unit is a storage machine of six cores with a log node and a page server, and a machine of eight with a generator, a gateway and a compute with an 8 GB cache. Each unit has ten writers on tables of 1 GiB.
Round trips took 2 ms, through tunnels that use the machines' own cores, without TLS. The builds had no link-time optimization. Each row is one run, and every commit was read back from cold.

| units | code | measured for | rows, MB/s | commit p50 / p99 / longest, ms | longest upload lag in the second half |
| --- | --- | --- | --- | --- | --- |
| 3 | df1fb43, with no moves | 120 s | 60 | 11 / 74 to 137, by generator / 403 | 5.2 s |
| 3 | df1fb43 | 120 s | not noted | 10 / 84 to 146 / 1,994 | not noted |
| 10 | df1fb43 | 300 s | 201 | 11.6 / 60 / 2,507 | 5.5 s |
| 30 | 342cbed, with the two rules below | 300 s | 602 | 12.1 / 75 / 3,344 | 9.9 s |

A storage machine had 1.5 busy cores at ten units and 1.6 at thirty, and its host withheld another 0.5. So the load grows in line, and the p99 is under 100 ms at both sizes.
All writers start from cold together, and the p99 of those first 15 s was 3 to 8 s.

**The withheld time is the main cause.** My guess had been the moves, but the waits of seconds didn't come back with them. In the first run the only bad ten seconds came while both busy computes' hosts withheld about two cores.
In the last, one host withheld half of a compute's machine for 20 s, and two generators of thirty had a p99 of 2.3 s. The earlier run's cause is inferred from these.

**The moves did harm too.** At ten units, 12 s after most moves between computes came moves between page servers, and six of ten generators had a wait of about 2 s. A compute's load counts CPU time, which a slow host inflates.
So writers left computes that were a sixth busy. Each then refilled its cache, that counted as load on its page server, and it was moved to one that had none of its pages.

| option | verdict |
| --- | --- |
| never move a database of over 64 MiB | most of the workload's are larger, and light ones lose little |
| a primary with over 64 MiB cached stays until its compute's cores are half busy (chosen) | no primary moved in the last run's five minutes. Pages that it would fetch again within a minute don't count, so a compute that is short of cache is still relieved |
| any large database that is fetching stays with its page server up to 2.4 times the mean, as one at home did (chosen) | one rule fewer. The last run's 46 moves between page servers gave no wait over 0.83 s on the other 28 generators |
