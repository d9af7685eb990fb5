# One kind of note on log nodes

**Problem.** Log nodes had four files that each recorded something which the catalog's backup might lack: `heard`, `creations`, `revoked` and `trims`. Each was added for one bug, and they were written in three ways.

- Only revocations were noted, so a rebuild undid a lost deletion, team or setting with no word.
- `creations` and `revoked` were replaced whole, which fails on a full disk.
- A trim waited for a free note. With the backup stalled and 300 databases, a busy writer made 48 commits where it had made 622.
- The notes of trims were synced inside a batch of commits.
- A revocation's note stayed only on the nodes that first took it.

**Choice.** A note is `{ progress, fact }`: a backup that has come that far knows the fact. One file of fixed size holds them, and one call adds them.

| fact | kept | written by |
| --- | --- | --- |
| the catalog has come this far | the latest | each heartbeat's answer, unsynced within an era |
| the backup took a change that it must hold; a revocation | the latest of each | the leader, on two machines, before the change is acknowledged. Then each heartbeat's answer |
| a database's upload | a ring | the node, before it trims |
| a note of an upload was overwritten | the latest | the node, before it overwrites |
| a creation, with its row | until the backup has it | the gateway, while the backup is stalled |

**Who leaves the note.** The gateway used to, once for each call. At 1,000 creations a second that is 3,000 calls and as many syncs. The leader now leaves one for each piece of the backup, beside the writing of the next, and its wait for the backup covers the note. So a page server's wait before it purges gets the note too.

**Which progress.** The first plan noted the end of each piece. Then a store that lost a piece of mere wakes would stop every application, though the log nodes can make up for those. The note names the last entry that only the backup could tell of, and the catalog's table records that, so a new leader doesn't have to guess high.

**Two marks, not one.** With one, any lost end might have held a revocation, and every token would have to go. The second costs 64 bytes, and lets an operator keep the tokens when only a setting was lost.

**A change now needs log nodes.** A revocation used to succeed while they were down. Suppose the log nodes last heard of index 100, and the backup ends there. Either the catalog died then, or it was cut off from them, acknowledged a revocation, and the store has lost that piece. The rebuild sees the same in both. So either every rebuild needs an operator, or no change is acknowledged without its note. The change still takes effect, and the call gets `OUTCOME_UNKNOWN`. No database could commit at such a time anyway.

**Stamping an upload.** The node doesn't know at which index the catalog recorded an upload. Its last heartbeat gives only a lower bound, which would let a backup that ends between the two pass. So a note starts as unsaved, and gets the backup's reach when the node next asks, at half a ring. Overwriting an unsaved one leaves a mark that no backup satisfies until then.

**Naming what is lost.** Once notes that the backup lacks are overwritten, any database may have lost its last head. A Bloom filter of the overwritten ids would name fewer, but fills up and needs ageing. The report names them all, each with the position that it has.

**No commit waits.** The trim waits for the note's sync, which waits 20 ms for others. Speed wasn't measured.

**Wrong guess.** A test with four log nodes expected overwritten notes after 280 uploads. Each node had only about 210, and the old code had claimed a loss as soon as it asked about the backup.

**Left.** A proof needs one sound copy of the note among the machines that are read. If one of its two machines is unread and the other has an old disk, and no heartbeat had spread it, a lost end passed, [until restarted nodes ceased to count](../../bugs/0.3.0/bug-one-old-and-one-unread-note-prove-a-backup.md).

## A missing file proved every backup whole

A new `notes` file began with marks that said "no change yet". A tester saw that the folders of 0.1.0, which have none of the older files, looked new in the same way, and so would a folder whose `notes` was removed. Telling a new folder from an old one would have been a third special case. So no file starts with marks now, and only a leader gives them. A new log node therefore proves nothing until its first heartbeat.

## A disk that is full before the file exists

The file takes 2.5 MiB under the default limit, so a node that comes from 0.2.0 with less room takes no notes until it has some. It then makes the file by itself. These were weighed, and none was built:

| option | why not |
| --- | --- |
| answer without the notes | a rebuild could then undo a deletion or a revocation, and call its backup whole |
| write the notes over the old files | a power cut would leave neither |
| delete the old files first | the same, and another program may take the room |
| start with the smallest file, of 52 KiB | it helps only between that and 3 MiB free, where the node has no room for a new log file of 16 MiB either |

## A creation's audit entry

A creation that the backup lacks has its row in a note, but its audit entry was lost in a rebuild. A second note, as for a new token, would have let creations use up the tokens' share of the room, and could fail after the row's had succeeded.
So from version 9 the entries are in the creation's own note. Both are kept, dropped and refused together. The entry has no status after a rebuild, since the note precedes the answer. The note grows, so fewer creations fit into an outage.
