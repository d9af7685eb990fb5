# A replica's stream went back after a cursor

An independent test of clients' records under faults found it. One stream read 40, and then 28 from another replica.

**Cause.** The baton left with the first query's position, and later queries took newer snapshots.

**Fix.** On a replica, and for a read-only token, the queries that stream share one snapshot.

**Test.** `failed_requests::cursors::a_replicas_cursor_shows_nothing_later_than_its_baton`.
