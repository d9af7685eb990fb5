# A crowd of readers

**Problem.** A thousand clients each summed 20,000 rows of one cached table. They got `SQLITE_NOMEM` 6,000 times in 10 s, and half as many answers as 64 clients did.

**Cause.** Statements take turns of 200 µs, so all thousand were part way through at once. Each had filled its connection's page cache of 2 MB, and a database has 768 MiB.

**Options.** Only the last was built. The others were weighed on paper.

| option | against it |
| --- | --- |
| a few places for each thread, held from a request's start to its end | Cold readers would wait for each other's trips to the store, and a few long queries would shut out all short ones |
| the same, given up at a miss or after 10 ms | A cold crowd all gets in at its first miss, and then fills its caches anyway. A short read behind 200 long ones would wait seconds, where it waits 20 ms |
| admit by the memory in use | A burst is all admitted before any of it has grown |
| act only on a crowd that is short of memory | It has two thresholds, and a reader in such a crowd waits for all before it |

With 32 requests under way and an eighth of the memory in use, a connection drops its page cache as it reads, since the compute's own has those pages. That happens inside the file's read, because `count(*)` reads a whole tree in one instruction.
From a quarter on, a request needs one of `--threads` passes for each turn, and keeps it until it ends or waits. That covers sorts and large answers. Writers need none.
What still finds no memory, such as readers that each hold a large answer while they wait for pages, gets `OVERLOADED`.

**What failed.** The first version looked at the memory only before it queued for a seat. All 300 sorts of the test had looked by then, and each took 2 MB in its first turn. It now looks again once it has the seat.

**Result.** The thousand clients got no `SQLITE_NOMEM`, and over half of the rate of 64, on a loaded machine. 300 cold readers take no more trips to the store than one does.

## Replicas

A gateway used a second replica only once the first had eight requests in hand, so that later ones could sleep. With eight clients one replica was saturated and two were idle.
Always taking the least loaded would keep every replica awake on a rare overlap. So a route keeps a running mean of how many others a request finds in hand, and takes the least loaded of that many replicas and one more.
