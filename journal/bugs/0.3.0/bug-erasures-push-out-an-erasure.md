# A team's later erasures pushed an earlier one out of the audit log

[The journal](../../decisions/teams/audit-queues.md) had it first. After 100,000 later calls of one kind, the record of an erasure, deletion, restore, revocation or export was gone before its 92 days.

**Cause.** A full queue dropped its oldest entries, so that no team could fill the catalog's disks.

**Fix.** From version 8, only a queue of routine calls drops any. Of any other, the leader stores the oldest 1,000 as one object, and then proposes that the table exchange them for the object's key. A read merges the objects that its page overlaps. They are deleted after 92 days.

**Safety.** An entry leaves the table only in the command that names a stored object which holds it. That command lists its calls, and applies only if they are still the queue's next, so a repeated one or a deposed leader's changes nothing. Each object has a fresh key, and only keys that the table names are read. A catalog that forgets the command has the entries again. A missing object gives `DAMAGED`, never a shorter log.

**Cost.** One upload for each 1,000 calls beyond the 100,000, and a read of the store for pages that old. While the store is down, such a queue grows in the table.

**Test.** `audit::no_number_of_erasures_pushes_out_an_earlier_one`, which was an expected failure.
