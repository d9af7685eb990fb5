# Tests that waited, or died, for no known reason

## A `VACUUM` that took 4 or 78 s to free its space

Of three runs of `vacuum_frees_the_space_of_deleted_rows`, one took 4 s and two took 78. The first guess was a read's hold on its position, which lasts a minute.

An awake database keeps 75 s of history whatever its window, and a head records when its history expires. A `VACUUM` starts a checkpoint at once.
If that is made before the suspend, the head is due after 75 s, and the suspend has nothing to upload. If the suspend comes first, the head is made under the window of zero.

| option | why not |
| --- | --- |
| the catalog makes such a head due when its database sleeps | it changes what a stored command does, and costs a visit, to free space 45 s sooner under the default grace |
| a head that is made awake is due after each grace time | it lists the database's objects again and again |
| **the test shortens the window after the suspend, which makes the head due** | chosen. The scene `space` forces the slow order, and waits out the 75 s in simulated time |

## A scene that ended with no output

Seed 3 of `vectors::so_does_a_search_of_clusters` once stopped at 3.3 s of its simulated time. Its catalog's log up to there equals that of the 65 runs that then passed.

| suspect | finding |
| --- | --- |
| a bad access, an illegal instruction or an overflow of the stack | Linux logs each such death, and its log, whole since the machine's start, had none. A deliberate fault did appear there. Memcheck finds no error in that seed |
| the out-of-memory killer | its count since the machine's start was 0, and the run peaks at 158 MB |
| a panic, or an abort on allocation | each prints first, to the run's output or a node's log, and none has such a line |
| a signal from outside | not excluded. A run has 173 threads, a signal to any of their ids ends it, and that machine reuses its 32,768 ids within minutes |

So the likeliest cause is another program's kill of an id that it had kept too long. That is not proven, and nothing was changed.

## Sleeps

Most sleeps in the real clusters' tests are the length of a fault, the pace of a client, or time in which something must *not* happen. A slow machine can't fail those.
These hoped that something *had* happened, and now wait for it:

| event | how a test sees it |
| --- | --- |
| a statement runs, or waits for the lock | `GET databases/NAME/running` |
| the members and log nodes have written down the catalog's progress | `catalog_applied_index` and `log_noted_catalog_index` |
| a gateway has read the head of a request | both ends' queues in `/proc/net/tcp`. `Expect: 100-continue` would take the request off the path that is tested |
| a setting is recorded | `GET databases/NAME` |
| a new catalog has tried to write its marker | its log |
