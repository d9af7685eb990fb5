# What a branch holds of its ancestors

**Problem.** A branch pinned every ancestor, and a deleted ancestor kept all that it had. With a chain 1,000 deep, each branch of the tip was 1,000 row changes in one Raft entry, and
deleting 500 of them stalled every wake for 25 s. Branching, writing and deleting the parent 200 times left 309 MB for one database of 2 MB.

## Options

| option | |
| --- | --- |
| Limit the depth | A checkpoint at each step is ordinary use |
| Pin only the parent, and let pins chain | A branch is one change, but no ancestor can ever go |
| Copy a branch once it is deep | One branch in so many costs the database's size |
| Give a tombstone visits that expire all but its pinned epochs | It would keep a whole snapshot for one pack of it |
| **List the borrowed packs in the catalog** | Built |

## How it works

A snapshot uses only its predecessor's packs and its own, and a restore only those of a kept epoch. So what a branch borrows never grows. That makes the command safe to
repeat or delay: the catalog intersects the lists. It also means that the page server needs to read only the oldest kept manifest and those that follow a gap or a pointer in the log, so the ledger's format is unchanged.

A shorter list is sent only after the grace time, and after the catalog's backup has the head that it was worked out from. A rebuild prefers the head with the most history, and could otherwise go back to one whose packs are gone.

Lists alone don't bound the waste, since one live group keeps a whole pack, and each generation can add a lender. So a checkpoint empties a borrowed pack that is three quarters dead, and the packs of all but the 32 largest lenders.

## Figures

Debug build on a busy machine, one run each; a34308e's are from the report of the fault.

| | a34308e | now |
| --- | --- | --- |
| another tenant's slowest warm wake, beside a chain of 1,000 and 500 branches of its tip that are made and deleted | 25 s | 0.07 s |
| stored for one 2.1 MB database after 200 generations | 309 MB | 5 MB |

The first comes from the lists alone, since nothing is written there. The second was not measured without the rule on sparse packs. A branch costs one more catalog command.
