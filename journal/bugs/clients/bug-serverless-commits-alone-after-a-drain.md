# The serverless client committed alone after a drain

An independent test of [the refusals after a take-over](bug-serverless-commits-its-second-orphan.md) found it. Behind nginx without `--public-url`, a statement was lost, the
database left its compute cleanly, and the statement's next try committed alone within 2 s.

**Cause.** A SIGTERM, drain or suspend discarded the open transactions and the list of losses, and the next wake was no take-over.

**Fix.** Such a client's discarded transactions count as losses. The compute tells every other of those under 5 s old before it gives the database up, and the one that wakes it goes on refusing.
A client that comes back with its baton ends that, as before.

Staying for the 5 s instead would never drain a busy database, and a row has no room for the list.

A compute that started later didn't have the list, so it [now goes through the catalog](bug-serverless-commits-alone-after-a-second-move.md).

**Cost.** Without the URL, innocent new connections' writes fail for up to 5 s after a move that ended such a transaction. That move takes one more round trip.

**Test.** `failed_requests::orphans::a_new_streams_write_fails_after_a_drain_until_such_a_client_comes_back`.
