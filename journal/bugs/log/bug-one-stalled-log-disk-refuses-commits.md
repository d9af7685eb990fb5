# One stalled log disk had commits refused

Found by an independent test of the log and the catalog.

**How it showed.** One node's syncs hung with over 16 MiB queued. Five of eight databases committed nothing in 30 s, and the node was listed as healthy.

**Cause.** The node granted only a small allowance and answered every `Want` at once, so writers obeyed it. They appended nothing, so it never fell behind.

**Fix.** A node whose sync has taken a second answers `Cramped`, as a full one does. Writers then ignore its allowance, leave it, and prefer others for new segments. After 5 s it is unhealthy. It stays alive, since slow disks everywhere would otherwise stop all wakes.

**Cost.** Where every disk is that slow, opening a segment takes up to 140 ms more.

**Test.** The scene `slow_logs::one_stalled_disk_with_a_long_queue_holds_up_no_commit_and_is_not_healthy`.
