# Undelete and the audit log

**Problem.** A deletion was final within three seconds, and nothing recorded who had made it.

## Undelete

| option | why not |
| --- | --- |
| Pin the newest position, delete, and undelete as a branch of the tombstone | It loses the commits between the pin and the seal, and the id, tokens and history. It also fails while uploads are stuck |
| Keep a tombstone's segments, and have them uploaded | Every role takes a tombstone to mean that its records may go |
| **Leave the row whole, and refuse its wakes** | Built |

A trashed row needs nothing new of computes, log nodes or page servers: the leader suspends it as it does for a drained compute, and take-overs and uploads go on as ever.
It keeps its name until it is asleep. Otherwise a gateway with an old route could commit to it after a new database of that name had been created. That the name is gone is
stored, and not worked out from being asleep, because a rebuild can give such a row an open segment again.

Counting the trash against a quota would have broken "delete a database to make room". Not counting it would let a team store without bound. So it is billed, left out of the quota, and was held to one more quota's worth, until that [proved to be a loss](../../bugs/deletion/bug-deletion-erases-another-database.md).

## The audit log

It is in the catalog, since a log in the store would lose a gateway's last batch, and would need a listing for each page. Recording a call before it runs costs it one Raft round, and is the only order in which
a crash leaves no action unrecorded. A refused call's entry doesn't set off a backup, so it asks nothing of the store. [A successful one's does](../../bugs/rebuilds/bug-rebuild-loses-old-audit-entries.md).

## An erasure that meets an undelete

Erasing from the trash first proposed the plain `Delete`, having read that the row was there. A review showed that an undelete could come in between, and both would succeed. `Erase` now carries the row's version.
It could have required the row to be in the trash, but a rebuild that has lost the `Trash` before it must still apply it.
