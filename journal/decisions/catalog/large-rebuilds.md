# A backup and a rebuild for ten million databases

**Problem.** A rebuild listed the bucket one page at a time, opened every copy, and held the table in a `BTreeMap`. The aim is ten million databases in ten minutes.

All figures are single runs, with the store at 50 to 300 ms and 1% errors, on 32 cores under a load of 60 to 140. The databases were made through a gateway, every catalog disk was emptied, and the time runs to a cold database's first answer.

| | databases | pieces to replay | time | leader's CPU | its peak memory |
| --- | --- | --- | --- | --- | --- |
| before | 40,000 copies | | 122 s | | |
| after | the same | | under 15 s | | |
| before | 150,000 branches | about 500 | 41 s | 8 s | 211 MiB |
| after | 400,000 branches | hardly any | 20 s | 17 s | 323 MiB |
| after | the same | 2,000 | 46 s | 32 s | 299 MiB |
| after | those and 800,000 empty ones | 4,300 | 77 s | 64 s | 301 MiB |

| seconds for | 400,000, from a base | 1.2 million, with 4,300 pieces |
| --- | --- | --- |
| reading and replaying the backup | 4.8 | 43.1 |
| listing 400,000 objects | 1.5 | 2.1 |
| choosing where to look | 2.0 | 4.2 |
| raising each row | 4.9 | 13.2 |
| loading the members | 3.0 | 8.4 |
| the first base | 1.4 | 2.1 |

**Extrapolated.** From a base, a branch costs 44 µs, so ten million take 440 s. A piece of this load costs about 10 ms, so the most that can follow a base, 10,000, add about 100 s.
That is nine minutes, with little slack, and it hasn't been run. More objects or more hours of usage for each database add to it. So does a rebuild that can't prove its backup, which changes every row twice more.
One with `--take-over-store` still opens every database, and would take hours. The profile is flat and nearly all on one thread, so the next step is to give ranges of ids to several threads.

## Listing

An id begins with random digits, so the 256 prefixes `db/00` to `db/ff` are even. Ranges by `start-after` would overrun their ends, and SeaweedFS has mishandled that parameter before.
Both it and MinIO were seen to list by a prefix that ends inside a name. A bucket of under 1,000 keys still takes one request. What stays in memory is 32 bytes for each database, and under 100 with the sets of ids.

## The table

Packed blocks in memory would still take 2 GB for ten million. So the rebuild uses the state's own layers over an unnamed, unsynced file, into which a base's blocks go as they are.
The price is the replay, whose scattered keys each cost a block. A base is therefore due after 512 MiB of pieces, however large the table is.
A pass over the table doesn't yield, so the rebuild's thread first hands Raft's tasks to another.

## Copies

A database is passed over if no object's generation is above its row's. A copy's objects keep their source's generations, and its row began at 0.

| option | why not |
| --- | --- |
| compare with the generation of the row's head | the copy's own later heads have lower generations, and would be missed |
| rely on the log nodes' notes of uploads | a head with no new commit leaves no note, and may have let objects go |
| a digest of the copied keys in the row | it stops helping at the copy's first upload |

A copy's row now starts at its source's generation, and at the first term of that lineage. That is the state which a rebuild gave it anyway. Stored commands carry generation 0, so they replay as before.
An older copy, and a copy of a branch whose ancestor has a higher generation, is still opened by its first rebuild.

## Branches' pins

A branch that the backup lacks needs its pins placed, as does every branch of a template whose recorded head is gone. Each took several rounds of the store, one branch after another.
A rebuild with no backup, after 25 s of branching at 10 to 160 ms a request, had not ended after 100 s. Siblings with the same packs now share one look, and 64 looks run at once.

## Holding Raft's log

The log was cut every 4 MiB. After a longer outage of the store, nothing could be saved until a whole base was written. If that took longer than the log lasted, another followed.

Every member now keeps the entries that the backup lacks, up to 128 MiB. A cut rewrites what stays while commands wait, so a sliding window would rewrite 128 MiB for every 4.
At the bound the log is cut short once instead, which also leaves the next base the whole allowance. The backlog goes in pieces of 8 MiB, so that no retry encodes all of it.
A full piece is written even if it holds only usage and refused calls, which would otherwise run into the bound.
