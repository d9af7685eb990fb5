# The work around a commit

**Problem.** A one-row commit took 112,000 instructions on the compute, of which SQLite had 7,500. One busy database was level with PostgreSQL.

All figures are from a 32-core EPYC virtual machine under a load of 35 to 90, with `--profile optimized`. Rates meant little there, so this went by Callgrind's counts and by shares of `perf`'s samples.
Callgrind defeats batching, so its counts overstate messages.

## Why there is no group commit

A prototype that ran up to 32 writes as one SQLite transaction gave 1.7 times the commits, but its members shared a position. With a position each, every member needs its own page images, differences and record.
What could still be shared is SQLite's own beginning and ending, a few thousand instructions, at the price of savepoints and of rules for deferred constraints, `OR ROLLBACK` and misses.
So each write stays a transaction, and what is shared is the way to the log.

## What was changed

A share is of the compute's samples at 0c4a412 with 256 clients updating one database, unless it says otherwise.

| change | before | after |
| --- | --- | --- |
| A record that follows uncommitted ones is only queued. All leave in one `Append` when the links are next written | 6.1%, under the write lock | 0.5% there, and 1.7 to 2.9% beside it |
| Only an acknowledgement that commits something looks for trouble. Cheaper deadlines | `trouble` 6,000 instructions | 2,100 |
| Postcard pushes single bytes, where it called `memcpy` for each | 7,500 instructions | 4,400 |
| Requests in the usual spelling are read a phrase at a time | 6,400 instructions; 5.3% of orders | 2,000; 1.9% |
| Results are written so | 2.1%; 2.7% of orders | 0.8%; 1.5% |
| A thread reuses the blocks that it has just freed | 55.5 µs; over 1,000 databases 85 and 115 | 46.6; 75 and 107 |
| SQLite is patched to leave page 1 alone | two copies of it and a comparison: about 3% over 1,000 databases | none |
| A busy connection keeps its whole page cache, so SQLite reuses its buffers | allocating: 2.0% of orders | under 0.5% |
| The gateway looks for a compute's hang-up every 300 µs, and not for each request | 5.8% of the gateway, and 43% with many threads at 65,000 requests a second | 1% |
| A request that the log has answered leaves its line, and leaves the versions for the line's thread to bring up | a fifth of the serial part | beside it |

Measured only with the rest: woken tasks are placed under one taking of the pool's lock; a statement reads the clock twice, not seven times; a snapshot taken under the lock isn't checked;
unchanged stretches of a page are skipped with `memcmp`; moved bytes aren't indexed when no page could gain; and a database's state is prefetched as its request arrives.

**The allocator.** [Lines](lines.md) found no gain in allocators that reuse the last block freed. Yet mimalloc's load from its free list stayed the largest entry, at 5.7%.
The figures above are pairs of runs of one binary, with the reuse off and on. A fourth pair, 74 against 49, was disturbed by other work.

**Leaving the line** had failed before, from 70,000 commits a second to 42,000. Our guess is that it left by yielding, which also puts the line's next request in the shared queue, where another core takes it.
Now the waker clears the line. The compute's CPU for a commit didn't change beyond the noise. Whether the rate rises as the serial part falls needs a quiet machine.

## Results

Each pair ran side by side for 3 s, before requests left their line.

| | 3674eee | now |
| --- | --- | --- |
| 256 clients updating one database, commits a second | 44,200 and 43,100 | 53,400 and 47,100 |
| orders, 16 clients | 14,300 and 12,900 | 16,800 and 14,100 |
| 1,000 databases, µs of CPU for a commit | 128 and 124 | 104 and 101 |
| of that, the compute and the gateway | 70 and 34 | 55 and 26 |

Under a heavier load the serial part of an update took 38 µs at 3674eee, 29 µs with those changes, and 24 µs with requests leaving their line.

## What is left

No part is large. Of the serial 14 µs, SQLite with its page reads and writes has a quarter, and making the record a fifth. The rest is hundreds of short functions, at about one instruction a cycle, which profile-guided optimization suits.

Over 1,000 databases the gateway's time is three fifths the kernel's, for one read and one write, and the log nodes' is led by syncs. With the page server those make about 35 µs that no change here touches.
The compute's time there is [cold memory](cold-memory.md): with one thread it still took 62 µs against 77. So half of 3674eee's CPU would need a database's state laid out in a few lines.

## Interfaces

`tidewell-load interfaces` gave these µs of CPU for one statement, with four clients. TLS added 100 to 300 µs to a large one, and nothing that showed above the noise to a small one.

| a read of 1,000 rows, without TLS | 3674eee: compute, gateway | with the compact reader and writer |
| --- | --- | --- |
| JSON cursor | 1,610 and 320 | 780 and 230 |
| protobuf cursor | 1,590 and 2,150 | 870 and 940 |
| protobuf pipeline | 2,050 and 1,620 | 1,560 and 940 |
| JSON WebSocket | 1,370 and 1,310 | 980 and 910 |

- **The worst gap was translation.** A gateway parses the compute's JSON for protobuf and for WebSockets, and writes their requests as JSON. A protobuf write of 1,000 rows cost it 1,800 µs against JSON's 440, and now costs 810.
- **An insert of many rows was prepared every time,** since no text over 4 KiB was kept. A connection in steady use now keeps one of up to 64 KiB. The compute went from 3,460 µs to 2,670, with the compact reader.
- **A cursor ran in a task of its own,** outside its database's line and its team's turns. With 128 clients a small write cost the compute 61 µs, against a pipeline's 28 to 34. It now stays in the request's task until its first part has left.
- **Left:** a small statement in protobuf over HTTP costs the gateway one and a half to two times what a JSON pipeline does, since it goes through hyper. A binary form between gateway and compute would end translation, and wasn't built.

### WebSockets

These are the gateway's µs of CPU for one statement in JSON, on an idle machine, one run each of `interfaces --no-tls --seconds 1`, with the gateway's `--spin-us=0`. A pipeline's figure in the same run is in brackets.

| | before | after |
| --- | --- | --- |
| a read of 1,000 rows | 937 (287) | 348 (280) |
| a write of 1,000 rows | 1,428 (463) | 949 (421) |
| a read of one row | 115 (59) | 101 (60) |
| a write of one row | 160 (91) | 121 (82) |

The changes were measured only together. The shares are of profiles before them.

- **Answers are no longer parsed.** A socket's request is a pipeline of one, so its response is the compute's JSON with another start and end. An error, and protobuf, take the old way.
- **Finding a statement's end** took 15% of the large write, a token at a time. A text with no further semicolon now ends where it ends.
- **The library read 4 KiB at a time,** which is 40 system calls for that write. A long frame is now read 64 KiB ahead.
- **One write, not two.** Clients send `open_stream`, the statement and `close_stream` together, and the first was answered at once. That answer now waits up to 3 ms for the next, if the client has shown that it isn't waiting for it.

A small statement is still three messages each way and a task, and its profile is flat. A large write is still parsed and written again, to count its parts and to put in its stored SQL.

## The budget

Counting a real compute under Valgrind doesn't repeat. It runs fifty times slower, so batches vanish and links time out: one run spent nine tenths of its instructions on handshakes.
A benchmark of the engine alone would repeat, but most of the creep had been outside it. So the simulator is counted, where time is simulated too.
Two runs of one build gave the same count for a commit, and differed by 19 instructions in 726 million for a megabyte.

Valgrind has no instruction that sets a thread's register, so there the simulator asks the kernel. The count is of the test build, with the C library's allocator, since an optimized build would take CI minutes more.

## On a quiet machine

Release builds on 32 idle cores, three runs each in turn, of `versus --only tidewell --seconds 3` and `writers --databases 1000 --clients 1000 --seconds 3`.

| | 3674eee | 146dc80 |
| --- | --- | --- |
| 1,000 databases: µs of CPU for a commit | 193, 175, 182 | 124, 127, 124 |
| their commits a second | 63,900, 69,900, 67,400 | 124,700, 115,400, 121,300 |
| one client's update, p50 in ms | 0.52, 0.46, 0.50 | 0.54, 0.54, 0.53 |
| 256 clients' updates a second | 33,500, 38,600, 38,300 | 34,400, 39,400, 38,900 |
| 16 clients' orders a second | 8,900, 9,300, 8,800 | 9,200, 9,400, 7,800 |

Many databases gained a third. **One busy database gained nothing,** though the loaded machine had shown 9 to 21%, and the profile a shorter serial part. [A thread for a busy line](busy-lines.md) has the limit on idle cores.
