# Replicas

- [A replica shows commits that a rebuild has lost](bug-replica-outlasts-a-rebuild.md)
- [A replica showed a restore before its busy primary](bug-replica-reads-ahead-of-a-busy-primary.md)
- [A stalled disk kept a primary behind its replica](bug-replica-shows-a-restore-before-the-primary.md)
- [A replica's stream went back after a cursor](bug-replica-stream-goes-back-after-a-cursor.md)
- [A replica's transaction answered below the minimum position](bug-replica-transaction-answers-below-min-position.md)
