# Two damaged frame headers lost a commit with no report

Found by an independent test of the operator's tools.

**How it showed.** A commit was on two log disks only, and one bit flipped in its frame's header on each. A take-over and a rebuild both went on without it, and said nothing.

**Cause.** A bad header names no database, and most power cuts leave one. So such frames counted only beside a lost disk or a named bad frame.

**Fix.** The scan finds the one wrong bit by the header's checksum, so the frame is named, and both report it as they do a damaged record. For worse damage, a rebuild reports any two disks with nameless bad frames.
A take-over doesn't, since that would name every awake database after most power cuts. It has the compute's [receipt](../open/bug-two-old-log-disks-lose-commits.md) instead.

**Cost.** Up to 624 checksums of 74 bytes for each bad header. A rebuild after a power cut may have findings about frames that were only torn.

**Tests.** `frame::tests::a_last_frame_with_any_one_bit_wrong_is_named`, and `catalog_recovery::damaged_logs::damage_that_names_no_database_is_reported_if_two_disks_have_it`.
