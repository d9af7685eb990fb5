# New tokens were refused early in an outage of the store

An independent tester found it, while trying to break a fix. While the store was down, new tokens, exports and restores were refused well before the 5,000th. One run had room for 392.

**Cause.** Their [audit entries go to the log nodes](../open/bug-rebuild-loses-the-record-of-a-restore.md), whose sheet put each after the last. Under steady calls it never emptied, so freed cells were reused only once it had filled.

**Fix.** A note takes the first gap that fits it. Calls may have half of the cells by count, and not by place. The file's format is the same, and no reader goes by the order of these notes.

The limit by place had a second fault, which a reading found. A log node panicked at its start if `--log-disk-limit-mb` was lowered while it had many such notes. The limit no longer binds the notes that a node already has.

**Cost.** Each such note passes over those that wait, which are a few thousand at most.

**Tests.** The log's `calls_that_the_backup_has_leave_their_room_though_later_ones_always_wait` and `calls_leave_room_for_creations_and_stay_under_a_lower_limit`.
