# Footholds: a small part of every database stays on a page server's disk

## The problem

At 8 GiB, with 200 MB/s for each page server, a new user's first page of an idle database took seconds. Such a database was fully cold unless it was a [resident](homes.md), so the server guessed at what the session would need, and the guesses filled the link.
One round of the store has a p99 of about 280 ms, and a cold first page needs over ten in series. No layout makes that one second. Some of each database has to be nearer than the store.

## The design

A database's *holdings* are one ordered list: its head, its directory and its packs' outlines (together its *core*), its hot pages, its signposts, and then its groups by worth. Whatever a disk keeps of a database is a prefix of that list.
A foothold is the prefix that fits in 7% of the database's size, a resident's is a longer one, and a second home's is the core. So one ranking, one copier and one set of protected ranges serve all three.

| question | chosen | not chosen |
| --- | --- | --- |
| how a server hears of a database that never wakes | the catalog's leader gives it a home, at its creation or in one pass over the rows after an upgrade, an election or a page server's return | each server reading all rows, which is 300 times the work. A pass that never ends, which idle databases would pay for |
| what says that a foothold is wanted | a mark in the row, which only the leader sets and which an eviction or a deletion clears | a mark for "evicted and not woken since". Rows of earlier releases lack it, so a database in the trash would have been fetched again |
| how footholds shrink | one factor for the whole server, in steps of an eighth | levels, as residents have. A step from 7% to the core is too coarse |
| when one is refreshed | when its database has gone idle, and not while wakes come faster than one a second | while it is written, which a hot writer would never let end |

## Invariants

1. A foothold is ranges of immutable objects in the tier, and outlines derived from them. Every read checks what it gets, so a lost, old or damaged foothold costs only time.
2. The row names every server that has been told to keep one, so an eviction or a deletion reaches it. A server that was down finds out from the row.
3. A server copies only for a row that it has just read and that has the mark. A purge cancels the copy in hand, and the tier refuses bytes that were asked for before it.
4. No commit rests on a foothold. The store still confirms each object that a wake has used.
5. All footholds share a fixed number of tasks and one file. One that is complete causes no request, also after a restart.
6. All copies together take at most 7% of the database's size, or 12% for a new import.

| event | what it does to a foothold |
| --- | --- |
| a restore | makes a new head, like any write. The old head's ranges stay right for that head, and lose their protection when the database next goes idle |
| a fail-over | a wake goes to the second home, which has the core. Homes move only after `--rehome-after-ms`. A new leader makes one pass over the rows, since the last may have left some unhoused |
| an erasure, a deletion or an eviction | clears the mark, and wipes both homes. An order to house the row names the eviction that its sender saw, so a late one is refused |
| a token | nothing. `aged` needs the same token as a suspend |
| a budget | nothing is charged, and a blocked database keeps its foothold. A team's copies take its turn at the link, and one database fetches about one foothold a day unasked |
| a rebuild of the catalog | empties every tier. The leader's pass has them filled again |
