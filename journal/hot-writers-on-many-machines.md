# Hot writers on many machines

## The questions

One machine carries ten realistic hot writers with a commit p99 of 15.5 ms. [Three storage machines](ten-hot-writers.md) carried their 30, but with a p99 of 3 to 5 s.

1. Did the balancer's moves cause those waits, or the time that the hosts withheld, or something that only a real network shows? One machine shows none of it. Three storage machines are again the fewest that can tell.
2. Does the load that they carry grow in line from 10 storage machines to 30? One machine has the cores for about 20 writers, and these need 100 and 300.
