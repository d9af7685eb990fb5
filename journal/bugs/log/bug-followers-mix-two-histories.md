# A page server or a replica mixes lost commits with later ones

What this entry leaves open has since been fixed, by [rewinds](../../decisions/commits/rewinds.md).

Found by an independent test of the fixes to the log.

**It shows** when two log nodes return on older disks, commits are reported lost, and their positions are given out again.
A page server that had read ten such commits, and was paused through the take-over, skipped ten new ones, applied the rest over the lost ones, and uploaded that. So acknowledged commits were lost with no report.
A replica, which needs no pause, served the same mix, a state that never existed.

**Cause.** A follower (`crates/protocols/writer/src/follower.rs`) takes a position to mean the same record in every segment, and goes on from where it was.
That is old, but [the audit](bug-live-writer-commits-over-a-hole.md) (a52b2e47) added a way to reach it with no restart of the compute. In that case it is a regression: the writer used to roll over, and the paused page server saved every commit.

The audit stays, since the bug that it mends is worse. That one needed no paused page server, gave no report at all, and stopped the database for good.

**Tried.** The follower remembered where its last record came from, and stopped if a row gave that position to another segment. The page server then asked for no head of its copy and loaded again, and the replica ended and evicted its pages.
The tester's scripts and the scenes passed, but the log's simulator showed that it also stopped followers when nothing was lost. A sound roll-over may close a segment below what was read, and carry the same records on.
A second try counted only a later term's segment, and failed there too. A sound take-over may also commit such records again. So the row can't tell a loss, and neither try was kept.

**Not tried,** for lack of time. The follower could read its last record again from the new segment, and compare. Or a take-over that reports a loss could raise the row's generation and clear its replicas.
Only the second would also stop a head that is already on its way, or a replica that started from the lost commits and has read no record.

**Tests.** Both scenes in `two_histories` are expected to fail.
