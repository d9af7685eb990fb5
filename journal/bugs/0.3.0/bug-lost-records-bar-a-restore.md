# A lost chunk of records barred a restore past it

An independent tester found it. After a page server's restart, a restore gave `DAMAGED` for a position that still exported. A refused commit also advised `VACUUM`, which failed too.

**Cause.** A timeline loaded every chunk of its head's log, and a restore needs it loaded. A view likewise loaded all of its epoch's chunks, so the positions just before the loss couldn't be read either. The advice went with every refusal.

**Fix.** Records that damage keeps from loading become an *unread span*. It fails only the reads that reach it, and each use tries it again. It stops commits for as long as the present state needs it.
A view that meets damage tries again with only the chunks that its position needs. A refusal advises `VACUUM` only if the page server would let one commit.

**Cost.** One more call for each refused commit.

**Tests.** `a_restore_gets_past_lost_records` and `lost_records_stop_commits_until_they_are_back`.
