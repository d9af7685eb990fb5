# Deletion and erasure

- [A restart kept an erased parent in the store for ever](bug-crash-keeps-an-erased-parent.md)
- [Deleting one database erased another](bug-deletion-erases-another-database.md)
- [A deletion erased a database that had just been given a window](bug-deletion-erases-what-was-just-given-a-window.md)
- [A deletion waited while a take-over lacked its head](bug-deletion-waits-for-an-unreadable-head.md)
- [An erased database stayed on a compute's disk](bug-erased-database-stays-on-a-computes-disk.md)
- [Failed uploads left their packs in the store](bug-failed-upload-leaves-strays.md)
- [A page server deleted the head that a rebuild went back to](bug-fallback-head-is-deleted.md)
- [After a rebuild, putting a damaged ledger back deleted a branch's packs](bug-mended-ledger-deletes-a-branchs-packs.md)
- [A repeated deletion returned while a replica could still answer](bug-repeated-deletion-returns-before-a-lease-ends.md)
- [A resent `Create` made a gateway delete a database's objects](bug-resent-create-wipes-a-deleted-database.md)
- [An undelete by id named the wrong database](bug-undelete-by-id-reports-another-database.md)
