# A gateway's one budget, and its jobs

Each feature had its own pools, which came to about 10 GiB where the chart asked for 3. Each also ran tenants' work in its own way. Testers took a gateway past 5 GB with 16 followers, and froze it with four.

## The budget

| option | verdict |
| --- | --- |
| a fixed fraction for each pool | not built. Within 4 GiB most limits would fall to a half or a quarter, though few pools are full at once |
| one pool for everything | not built. Four teams' slow imports would refuse every large SQL request |
| **fixed parts for SQL's bodies, sockets, SQLite and the store, and one part that the other pools share** | built |

A pool is a `Shares::part` of that last part. A turn counts there for the cache that comes with it. The default is 6 GiB, since that keeps the limits on requests and sockets as they were, and leaves a team room for a value of 128 MiB in a feed.

Pools that share a part could wait for each other. So a feed's work takes its room first and its turn last, and a holder of a turn waits for no room. A read that meets a large row takes more if that is free, and otherwise starts again with nothing in hand.
Two waits still hold memory: a filter's, with its rows, and a pull's, with its turn. They end in 429 after 20 s.

Connections' own buffers and the admin's copies are outside the budget, and the manual says so.

## Jobs

`Job::run` puts a task-local around a future, and the transfers' threads carry it. It holds the turns, counts the CPU, names the suspect and tells of a caller that has gone. `Gateway::patiently` runs every read of pages in one, and imports, exports and filters have their own.

| option for a feed's reader | verdict |
| --- | --- |
| a thread for each read | not built. 64 busy threads would take the cores from SQL, and each live change would pay for two hand-overs |
| **yielding after 0.5 ms** | built. Beside four catch-ups on two threads, another team's longest wait fell from 14 s to 0.1 |

| option for a crash | verdict |
| --- | --- |
| the catalog sets the database aside, as for a compute | not built. It would stop SQL that is sound, bar the export that a set-aside database needs, and cost each feed a read |
| **each gateway remembers in its own folder** | built. A database can crash each gateway twice an hour |

A walk of a whole spool, in an export or an import, doesn't stop when its caller goes. It is linear, and keeps its turn.
