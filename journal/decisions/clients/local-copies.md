# Local copies: a position in two numbers

[Stops](stops.md) have since replaced this numbering.

`syncUrl` failed with "Invalid header bit 123". Two protocols had to be served, without waking databases, and without ever mixing two histories in a client's file.

`/pull-updates` is easy, since its revision is any string: id, history and position. libSQL's frame protocol is the problem. Its client keeps only a 32-bit generation and a count of the frames that it has
been sent, moves up one generation at a time, and never starts afresh by itself.

## Finding a position from a generation and a count

Only the last of these was built. The others were ruled out on paper.

| design | against it |
| --- | --- |
| number every commit's pages, from marks in the catalog | A client replays each commit, with a hot page in each. Marks must hold history, and an up-to-date poll needs a running count |
| record each answer in the catalog | A Raft command for every pull that has changes. A catalog that forgets its last commands would give the same numbers to other positions, which mixes files silently |
| a generation for each commit | Two requests and a checkpoint for each commit |
| **a generation for 63 commits, and pad each answer until its count names the position** | Up to 127 frames of padding. Two requests for 63 commits. Another history is told apart only by a hash |

The last stores nothing, so nothing can be forgotten. A commit counts for 6 frames, so that the usual one needs little padding. The first idea for padding was to repeat a page, but SQLite overwrites a page's
earlier frame within a transaction. The client would then miscount, and miss its own offline writes. So padding is zeroed pages far past the end of the file.

A copy whose position has expired needs no error. It is stepped through the old generations without frames and then gets every page, which is right whatever it held. So no history is held for copies at all.

## A pull that never ends

The client asks until it gets "nothing new", so it would chase a busy writer for ever. Its last request is byte for byte the next pull's first, which must not be answered from memory.
Remembering "this connection was just answered" is not enough: the client's pool may finish the pull on another connection, and begin the next on the first. So from its fourth answer a pull is left one commit short,
where it can't have stopped. Beside four writers in a loop, a write and its pull took 87 to 321 ms, and all 12 saw their own rows. 

That first version ended a pull wherever it had passed its goal. Behind a proxy that shares connections, a second copy in mid-pull could stand at the same frame, take the ending, and miss its own write. This was found by reading, not seen.
Leaving pulls only at odd positions, and ending them only at even ones, narrowed that. A pull that followed one cancelled after its fourth or fifth request still missed a commit, every time.

Now the client carries the proof. It saves its count only at a commit, so a frame after the commit leads to a request that no other pull can make. Positions took the even counts for that, which doubled the largest padding.
Sending that frame in every last answer needed no memory at all, but Python's `offline=True` with a `sync_interval` then stopped following at once: its timer's connection counts the frame, and pushes it for ever.
Accepting that push would leave the count one too high, and hide a real write of one page. So the frame goes only to a connection whose last eight answers all had news, and that mode keeps the fault beside a busy writer.

A pull that stays whole generations behind is no longer ended. Both sides of a step between generations are saved counts, so no proof gets across one.
In the test build on a loaded machine, `@libsql/client` took 30 ms a generation. Beside 12 s of 3,600 commits a second, one `sync()` took 27 s. The old ending had given 1, 3 and then 10 s, each further behind.

### An ending for every pull

That left two faults. The client's loop and `sqlite3PagerWalInsert` allow these ways out of the first, the offline timer.

| design | against it |
| --- | --- |
| end a pull by its connection, or by the time since its last answer | A cancelled pull, or a proxy, makes it stale again |
| repeat a page in each generation's first answer, so that the count is always one above the WAL's | A client that dies between a commit and saving its count compares the resent frames with its WAL by number. They would be off by one, for every client |
| accept the push, and move the client to generations of its own | It doubles the chance that another database's copy passes for this one's |
| **accept the push, and give each position three counts** | The largest padding grows from 127 frames to 194. The timer spends one tick of each generation on the push |

The ending is now one page twice, so the client counts two frames and its WAL holds one. The timer pushes that one and saves the count plus one, which names the same position. Only the count plus two ends a pull.
The earlier objection was that such a count hides a local write of one page. So the file now has write version 3, which SQLite opens read-only, while frames go in beneath that check. An offline write fails at once, where it used to strand the copy.
So do `VACUUM` and `ANALYZE`, which the client runs locally even without `offline`. Before, each later pull failed with "WAL frame insert conflict".
Every pull now gets an ending, and the memory on each connection is gone. A generation has 64 commits, since 6 frames a commit need an odd number of positions. The hash of the first generation changed too, so a copy with the old numbers starts afresh. No release had them.

Two stops of the timer remain, and neither sends a request. `@libsql/client` 0.18.0 starts no timer with `offline`. In Python, a `sync()` that crosses a generation leaves the timer's connection with the old WAL's length. Both are the same before and after this change.

### A client that counts the ending

A trial with SQLAlchemy lost its first row: "Instance has been deleted". Its driver has libSQL 0.9.10, which saves its count after every frame, where 0.9.22 saves it only at a commit.
So each pull began after an ending, and was told for ever that nothing is new. Its requests have the same paths as the newer client's.

The ending still proves that a newer client's pull may end. But the request after it now gets the newer commits, unless it is the eighth in a row on its connection to find some.
That costs a pull up to seven more answers beside a busy writer. Remembering each ending in the gateway instead would never end a pull whose requests alternate between two gateways.
The request after a leap's ending is always told that nothing is new, since any other answer is every page again. The older client stops there.

### A pull that can't reach the newest generation

I looked for one rule for both faults, and found none. Every position needs numbers of its own, and a client reaches only generations × counts of them for its requests and frames. So any numbering that stores nothing has a highest rate.

| design | against it |
| --- | --- |
| generations of 4,096 commits | Up to 50 MB of padding for one commit, and the rate is still bounded |
| cut generations in the catalog as pulls need them | A Raft command for every 64 commits, and a list in the row that must expire. The fastest copy sets the pace, so a slow one still never arrives |
| let the numbers name only a lower bound, and always send the newest pages | Catching up is quadratic |
| **give a losing pull the newest commit where it stands, and stop believing its numbers** | Every page, for it and for others that are behind. The generations that it skipped are still owed, at one request each |

The last needed no new state: the row's oldest position already marks copies that may hold anything. A pull counts as losing if the database made three commits for every four that it passed. That is judged only after it has passed a commit for each page, so a burst costs a large database nothing.
Copies that pulled side by side at first overwrote each other's starting point, so none of five was ever judged. They now share it, and the verdict.

Python `libsql`, 20 ms from the gateway, beside 12 s of 12 writers on a tiny database, on a loaded machine, one run each. Before, the script hadn't ended after 150 s. After, in the test build at 8,400 commits a second, 14 calls of `sync()` took 0.26 to 0.40 s, and each had every earlier commit.
The first call after the writers stopped took 50 s, for the 1,500 generations that it owed.
Optimized and with no delay, calls took at most 0.24 s beside 39,500 commits a second. On 20 MB they took 1.4 to 4.1 s beside 18,500. The first quiet calls took 41 and 20 s. An offline timer followed in all three runs.

### No endings, no leaps and a writable file

The last three designs are removed, since each made a fault silent.

- The read-only file made Python's `executescript` drop a script that runs locally, and no later call failed. With a writable file, the next pull that finds a commit fails. The older client is silent either way.
- The older client begins a pull with the very request that follows an ending. So any rule that ends a pull early can hide a commit from it. Behind a proxy that closes connections, the streak left 9 of 120 pulls stale, and after a leap it never followed again.

Only a copy with the newest commit is now told that nothing is new. With no ending, an offline timer has nothing to push, so every push is refused again. The numbering stays, since copies hold it.
The price is that a pull goes on while commits come between all its requests. That is a wait, where the others were wrong answers. Three tests of a pull's end are expected failures.

### A write that gets `START_AFRESH`

The write's request is an ordinary pipeline, on another connection, with nothing of the copy in it. So the server can't refuse it, and the pull's message says that it has run.

## Deleted text

A read-only token may not export history, and exports are wiped, so raw pages would have undone both.

- The row notes the position of the first sync, and no earlier frames are served. The cost is that a first copy's generation usually starts too early, so its first pull brings every page. Its file was at first always empty,
  until a read before `sync()` gave "no such table". Now databases of up to 64 MiB are sent twice instead. Serving only the newest pages would close the later history too, but makes catching up quadratic.
- That alone let a new read-only token read all later history, which an export refuses it. So revisions are signed. Generations can't be, since they are consecutive. A token's mark now holds the second of its issue, and a request for
  an older state raises the row's position to the newest. A bound for each token would be cheaper for other copies, but a copy that was led past generations without frames could come back with an older token, and be taken as whole.
- Free pages and the gaps in tree pages are zeroed. A record leaves out a page whose bytes don't change, so a blob that is deleted and inserted again would stay zeroed in the copy. Each update therefore reads the free list at both ends. With 400 MB free, a pull of one row took 0.07 s warm, and 14 s after an eviction.
- The end of a last overflow page can't be zeroed so, since its length is in another page. So a patch has SQLite clear it as it writes, and an import clears those of its file.

A restore followed by another `CREATE TABLE` repeats a schema version, and an open local connection would keep the old schema. So the copy's schema version comes from the position.

## Waiting polls

Polls for one database share a watch on each gateway, which waits on the primary's commit point or on the catalog's row. A commit does nothing for it.

`tidewell-load sync`, optimized, on 32 cores with a load average of 55 to 85 from other work:

| | figure |
| --- | --- |
| up-to-date polls of sleeping databases, for each core-second of the cluster | 9,200 and 10,400, with no wake and no read of the store |
| from sending a write until a waiting copy has it, p50 and p99 | 13 and 40 ms; 10 and 19 ms |
| a first copy of 1 GB, beside an export, medians of three | 3.3 s against 3.5 s. The gateway's peak for both was 547 MB |
| commits beside 1,000 copies, when the watch rested 0.5 ms for each poll | 0.26, 0.45 and 0.57 of the rate |
| the same, with answers also spread at 20 µs a page | 0.84, 0.67 and 1.00. The rate without copies varied as much |

The wrong guess was that a poll's cost is its request. Writers that touch all of a 1 MB table made each answer 1 MB. With the spreading, each of those 1,000 copies waits up to 8 s for its update.

## On a quiet machine

A release build of 0b05299 ran `tidewell-load --tidewell BINARY sync` three times on 32 idle AMD EPYC cores.

| | goal | first run | second | third |
| --- | --- | --- | --- | --- |
| up-to-date polls for each core-second | 5,000 | 12,433 | 11,652 | 12,467 |
| from a write to a waiting copy, p50/p99 ms | p99 50 | 8.7/10.8 | 9.2/11.4 | 9.0/11.1 |
| a first copy of 1 GB and an export, median seconds | no slower | 2.97, 2.94 | 2.93, 3.04 | 2.93, 2.98 |
| commits beside 1,000 copies, as a share of the rate, in each round | 0.8 | 0.963, 0.810, 0.913 | 0.906, 0.767, 0.796 | 0.836, 0.783, 0.788 |
| those copies' polls, p50/p99 seconds | | 2.0/5.8 | 2.9/5.9 | 2.3/5.9 |

The share's median is 0.81, and four rounds of nine are under the goal. Without copies, the database took 12,600 to 16,600 commits a second.

A profile of the rounds with and without copies, on a loaded machine, put the extra CPU in three places. The catalog confirms its leader for each poll, which no commit waits for. The load generator receives each 1 MB answer on
the threads that drive its writers, and I left that as it is. The gateway copied every page again for each answer.

So a small update is now laid out once, and its answers share the bytes. With 300 waiting polls and 1.1 MB each, the gateway's CPU for an answer went from 1,040, 1,020 and 1,080 µs to 826, 873 and 866, in alternate loaded runs.
The share of commits was not measured again, since it varied from 0.60 to 1.02 on that machine. Spreading the answers further would raise it too, but only by making the copies staler.

## Turso's suites

The first and last ran through a proxy that adds a token and the database's path.

| suite | passed | exceptions |
| --- | --- | --- |
| JavaScript, `promise.test.ts` at v0.7.2, with its partial-sync tests switched on | 35 of 36 | The query bootstrap gets every page, where the test allows ten. `persistence-offline` names a host that doesn't exist, and was given a path at which the proxy hangs up |
| JavaScript, `remote-write.test.ts` at v0.7.2 | 16 of 16 | |
| Python, `test_database_sync.py` at v0.8.4 | 11 of 11 | |

To find a query's pages, a compute would have to wake, or a gateway would run any token's SQL with none of a compute's defences. Every page is a right answer, though a dear one. Use a prefix for a large database.

Rust's `libsql` 0.10.0 passed 200 writes and a reopening by hand. It takes three minutes of CPU to build, and the JavaScript and Python packages wrap the same crate, so CI leaves it out.

## The published clients in the fault run

Four clients follow one database that is written, restored, vacuumed and evicted. After each pull the run copies the client's files, takes the position from its `-info` file, and checks the whole state as it would a read of the primary.

- Python at first pulled through a write of no rows, in the belief that `sync()` hides a gateway that it can't reach. It does so only with `offline`, so every client now calls it.
- libSQL's SQLite 3.45 couldn't parse the workload's `RAISE` with an expression, so that database's trigger raises a fixed text.
- A client's errors are only text, and the run at first accepted any. It now takes only refusals, and the texts that each client gave when its answers were cut or reset at five places. A copy that can't recover on the same files breaks the promise of progress.

| run | files checked | result |
| --- | --- | --- |
| 300 s of `mixed,lost-gateways`: 22 kills and 7 pauses | 1,173 | every promise held |
| 300 s of `mixed`, with 5 losses of the catalog and 3 pairs of old log disks: 21 kills and 9 pauses | 2,051 | every promise held, with 18 `START_AFRESH` |
| a gateway that sends no pages where any may have changed, as after a restore | | all four clients had damaged files, and `Contents` broke 296 times |
| a gateway that stops one commit short of the newest | | `RealTime` broke 58 times |

## The list of changed databases

An index by time of change would cost each wake and suspend scattered writes in the catalog, which is the limit on wakes. Instead a row gets a number when its name, position or history changes, and the call scans the team's rows,
1,000 at a time. The time alone would miss changes after a clock went back, so the number is a counter that also keeps up with the clock.
