# A commit's CPU is the cold memory that it touches

**Problem.** At saturation a commit cost 170 µs over all roles on an idle machine, and the goal is 100. These figures are from
`writers --databases 1000`, for 2 s, on 14 cores of a 32-core EPYC virtual machine whose other cores were compiling. There one
build gave anything from 140 to 230 µs as the neighbours' load changed, so only runs made in turn are compared.

**How we knew.** The profile was flat, but its leaders were trivial: a function that reads one flag took 0.4 µs for each request.
That is one miss of the cache and the TLB. With hundreds of databases taking turns, all that belongs to a connection or a database
has left the cache before its next use.

**Wrong guess.** We took the misses for state moving between threads, and planned to pin databases to cores. One thread for each
process, with twice the computes and gateways, gives the most that pinning could: the compute went from 108 µs to 103. Telling the
allocator to use huge pages changed nothing. So the work was to touch less.

| change | clients | µs for each commit, before | after |
| --- | --- | --- | --- |
| plain requests served without hyper (daffe6b) | 512 | gateway 57, 52 | 46, 42 |
| late announcements, inline node names, each thread's view of the fleet (fda3405), together | 1,000 | compute 83, 85; log 34, 34 | 73, 75; 32, 33 |

- **Without hyper.** Hyper and its allocations were about a fifth of the gateway. A small JSON pipeline or cursor is now recognised
  with `httparse` and answered directly, and anything else hands the connection to hyper for good. The fast code refuses nothing,
  so the rules for bad and slow requests still exist once. Handing a connection back would need us to tell from outside when hyper
  has finished a request, and wasn't built. The first requests of `@libsql/client`, `@tursodatabase/serverless` and Python's `libsql`
  were captured, and all are of the plain kind. Half of what the gateway still spends is the kernel's one read and one write.
- **Announcements.** A database that commits every 20 ms sent each commit point alone to three log nodes, on a timer, though nobody
  was reading. With a stale resend timer that made two ticks for each commit, a tenth of the compute. A log node now tells the
  writer when a reader waits, and otherwise the announcement waits 200 ms for the next append. Replica lag's p99 was 9.2 ms before
  and 9.0 after. We expected half as many messages to save the log nodes much more than it did.
- **WebSocket tasks** moved from tokio's threads to the executor. One client's commit went from 1.07 ms to 0.54, with the day's other
  changes included.

**Tried and removed.** rustls reads a socket 4 KiB at a time, so 73c7cd5 put a 64 KiB buffer under it. With TLS forced on loopback, a
bulk load gave 109 and 90 MB/s without the buffer and 105 and 86 with it. TLS itself cost about a tenth of sixteen clients' rate.

**Left alone.** A database's signed token costs 0.3 to 1.3 µs more than the admin's, so there is still no cache of tokens.

## What the benchmark had wrong

- `--databases 1000 --clients 512` gives each client one database, so it drove only 512 of them, and didn't saturate: 512, 1,000 and
  4,000 clients gave 44,000, 50,000 and 62,000 commits a second. The row now uses 1,000 clients.
- PostgreSQL was given a checkpoint just before each run, and tables with full pages. In a run of two seconds, the first update of
  each page then logs all of it. The checkpoint now comes before the tables are filled, and they keep a tenth free.

## A delay between nodes

The fault run's relay waits out each piece's delay before it reads the next, which also limits the rate, so the shared version can
hold many pieces at once. Tokio's timers round up to a millisecond. Sleeping on a blocking thread made a nominal round trip of 2 ms
take 2.53, and a `timerfd` 2.38. Tidewell crosses such a link twice for each commit, gateway to compute and compute to log, and
PostgreSQL once. So with few clients it loses, 6.4 ms against 3.8, and no saving of CPU will change that.

## A regression that wasn't

Over 1,000 databases, 7644ba1 gave 8,930 commits for each core-second and f078e31 gave 8,120, on two Zen 3 machines. Run in turn on 14 cores of one Zen 5 machine, they gave 17,387, 17,334 and 17,917, against 16,974, 18,580 and 18,058.
So the code had not slowed. The figure depends on the processor far more than on any change since, and on how many cores the load is spread over.
