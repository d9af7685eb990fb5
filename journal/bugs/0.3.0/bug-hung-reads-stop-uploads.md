# Hung reads stopped uploads

The simulator found it, once other fixes had shifted a scene's timing. Every read from the store hung, during a restore and beside a writer. On one seed of six, the uploads stopped 9 s later. Commits went on in the log.

**Cause.** A trace of the keeper's chores showed it. One second passed with no new record, so the head was settled. That head went up, and its swap then waited for the store to confirm the objects that its commits rest on. A database has one chore at a time, so later records waited too.

Two more routes led there. A settled head or a small checkpoint may read old blocks before it writes anything. And a small checkpoint goes up in one head with its records, so one whose reads failed at once was tried again for ever, ahead of them.

**Fix.** While an awake database's records are due, and no large transaction, restore or way past damage is waiting:

- A settled head stops waiting for that confirmation after 3 s, if later commits have passed it. It can't take the database away then, and the last head asks again.
- An upload that has written nothing after 3 s is given up.
- After that, or after a small checkpoint has failed, the next checkpoint is made beside the uploads of records, as a large one is. Nothing gives that one up, so none starves.

**Cost.** One more head for such a checkpoint.

**Left.** A chore that hangs after its first write, or a sweep whose listing hangs, still holds records up until its request fails, after 90 s. They then go first. Any upload needs its head's ledger and snapshot, which are cached as a rule.

**Wrong guesses.** That the restore's new reading of blocks did it, and that the ledger or the snapshot had left the cache.

**Tests.** The scene `a_restore_whose_reads_hang_is_refused_though_uploads_go_on` is as strict as before. `records_go_up_while_reads_hang` and `records_go_up_while_reads_fail` take the other two routes.
