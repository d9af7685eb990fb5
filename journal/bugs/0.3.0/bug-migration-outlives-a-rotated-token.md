# A migration outlived a rotated token

**Found by** an independent tester. It went on dropping tables while its token got 401.

**Cause.** The catalog kept the bare grant, which no rotation touches.

**Fix.** The stored grant has the fingerprint of its secret, or of the admin's token. A gateway that lacks that stops the migration. Each step restarts every gateway, so no runner escapes.

**Cost.** It covers migrations that are started or resumed at the cluster's version 8.

**Test.** `isolation::rotations::a_migration_stops_when_a_rotation_ends_its_token`.
