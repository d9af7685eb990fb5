# A take-over missed a last frame whose salt was damaged

Found by an independent test of the fixes to the log, links and drains.

**How it showed.** As in [the damaged commit](bug-take-over-drops-a-damaged-commit-silently.md), but the flipped bit was in the frame's first eight bytes. A row was gone, with no report.

**Cause.** The scan looks for the salt, so it saw damage only where a sound salt followed.

**Fix.** It also tries the header after the last frame with the right salt put in. The header's checksum covers the salt, so a recycled file's old frames don't pass.

**Cost.** None.

**Test.** `frame::tests::a_last_frame_with_a_damaged_salt_is_named`, in `tidewell-log-state`.

A last frame that reads wholly as zeros is a disk that has gone back, and [leaves no trace](../open/bug-two-old-log-disks-lose-commits.md).
