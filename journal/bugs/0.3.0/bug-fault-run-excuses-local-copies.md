# The fault run excused too much of local copies

A review of the checker found it.

**Cause.** After a published replica's pull, the run asked the server which position the replica's numbers stood for. If the server didn't know, the file was deleted unread, so a replica with a wrong count passed. `START_AFRESH` passed at any time.

**Fix.** The position is read from the file, so every pull that succeeds is checked. `START_AFRESH` passes only if the database may have been deleted, or if an embedded replica was made in an earlier history than the present one.

**A wrong guess.** It was first excused only after a lost catalog or old log disks. Ten of 64 seeds then failed: a name can pass to another database, and a power cut is enough for a [rewind](../../../docs/log.md#rewinds).

**Test.** The surge `copies`, and `real_clients_commit_whole_transactions_while_their_gateways_are_killed`.
