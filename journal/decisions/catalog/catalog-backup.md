# Backing up and rebuilding the catalog

**Problem.** The backup must ask nothing of the store while nothing changes, survive changes of leader, and be recent: a log node trims as soon as
a head is recorded, so an old row can name records that exist nowhere.

**Options,** by argument, none measured. A dump on a timer is about 100 MB each time. Changed keys would need each new leader to know what the last
had saved. Raft's own entries need neither: every member has them, and the state machine is deterministic. So the backup is a base and the entries
since, and how far it reaches is itself a command.

**The last second.** Making trims wait for the backup would have added a store request to every suspend, and making wakes wait would have added one to every wake. Instead the rebuild
works that second out from the store and the log nodes. Rows leap 2²⁴ terms and generations, past anything that the lost catalog gave out.

## What the first rebuild got wrong

It read the backup, adopted each database's newest head, and used the log nodes only to write its report.

| run | result | cause |
| --- | --- | --- |
| 4 s of 503 for one piece of the backup | 20 commits and a database lost for good | an error was taken for a gap, and the next base deleted the good backup |
| a rebuild on an empty bucket, then on the right one | the same commits lost, with no findings | log nodes dropped whatever the catalog didn't know |
| a restore that raced an upload | the database could never be read, with no findings | it adopted a head that the catalog had refused |

It also ordered heads by `LastModified`, which S3 gives in whole seconds, and brought revoked tokens back.

## Reading the log

The first design gave up on segments opened after the backup, because log nodes also hold segments that lost a race, and without the row the two look alike. That was a wrong guess:
it doesn't matter which segment was listed, only which records were committed, and each record carries its writer's term. `backup/chain.rs` states the rules.

Two simpler rules fail on paper. "The segment with the highest term wins" loses acknowledged commits when a take-over died with half of the tail copied. "A record on two nodes is committed"
is false of such copies too. A replaced writer's tail can also sit just above a head that its successor made, so the rebuild reads the term of the head's last record. If the head no longer has that record, and no
commit point covers it, the tail is named and left out.

A model of writers, take-overs and lost races checks this on 200,000 random histories, and passed 5 million once. It found three faults that the cluster tests had missed.

| after | fault | mended by |
| --- | --- | --- |
| 600 histories | uneven trims left a hole in a segment, and following the log from an older head stopped at it | an older head counts only if the log leads as far from it as from the newest |
| 14,434 | the same, unnamed, when the head lacked its last record's term | taking that term from a log node that still has the record |
| 153,723 | a replaced writer's record was chosen, because only it was known to follow the head | choosing the highest term first, and then asking whether any of them follows |

Listing also seals, so computes need no restart. A rebuild that can't read two machines' logs waits: it can't know which idle databases were woken, and serving them would be a wrong answer.

## Choosing a head

| option | why not |
| --- | --- |
| the newest, unless it breaks a known pin or window | the pin or the longer window may itself be in the lost second, or may have ended in it |
| make pins and settings wait for the backup | a restore or a change of settings would fail whenever uploads are stuck, and a shortened window would still be in doubt |
| the newest, with its predecessor's history merged back | a head can close an epoch and drop it at once, which leaves a hole in the history |
| delete garbage only once the backup has its head | doesn't help a backup that has lost pieces |

Chosen: of the heads from which the log reaches the same end, the one that keeps the oldest epochs. Nothing is trimmed for a refused head, so its predecessor always qualifies. If the newer one
was recorded after all, only its expiry is repeated. The danger is a page server that knows it was recorded, and goes on to delete its garbage, so the rebuild asks the page servers for their rows.
Those also give most new databases their names. A head that gives up a branch's packs is passed over whatever the log holds, since a branch's pin outlasts its objects.

Pins in the lost second are replaced wholesale. Every listed upload of a large transaction is pinned, and all history is held until the log's end is uploaded. Each of these once left a database unreadable.

## What waits for the backup

Nothing in the store or the log shows a revocation, and a deleted database that came back could take a newer one's name. Raising every token's epoch at a rebuild would have cut off every application. So those two calls wait for
the backup, which they start at once: one or two store requests, shared by all that wait. They wait in the gateway, after the computes have been told. Waiting inside the catalog's command would have kept a revocation from
the computes for as long as the store was down. Creation doesn't wait, since its commits are recovered anyway.

## Another store

On SeaweedFS the rebuild once said of every database that its head was gone. Its listing of `db/` began "after `db`", which the stand-in took as the start, and to which SeaweedFS answers with nothing.
A listing now names a key only when it resumes, and a rebuild of 1,103 databases there had no findings.
