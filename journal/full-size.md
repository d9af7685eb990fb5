# The whole, at full size

## The question for real machines

Does the whole hold with 300 storage machines, the brief's 400,000 databases among millions of small ones, 20,000 writers, and a storm with whole sessions in it, when a zone is lost at the peak?

One machine has shown that storm beside 2,000 writers, and a zone's loss with 18 nodes and 600 databases. It can't show what matters here: a lost zone touches every awake database at once,
so the catalog must take over or roll over some 35,000, on a table that doesn't fit its cache, while 600 nodes look for it. The last run at this size had no disk tier, no homes, no balancer and no fence.

The databases are made on 53 machines first, and the other storage machines join only for the run.
