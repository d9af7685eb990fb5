# A second restart forgets a damaged commit

Found by an independent tester.

**How it showed.** One copy of a commit was lost, and the other had a flipped bit. If that node restarted twice before the take-over, the commit was dropped with no report.

**Cause.** A node noted a bad frame in memory, and then removed its file or cut it off after the last good frame.

**Fix.** A file with a bad frame is neither shortened, rewritten nor removed while that record may be needed. A node also keeps the note for an unlisted segment whose term isn't over, since the row may yet list it.
Damage with no header stays until the catalog calls the node healthy, by when no row counts on its earlier processes.

**Cost.** A few files stay some seconds longer after a power cut.

**Test.** `a_bad_frame_stays_on_disk_until_its_record_is_uploaded`, and a scene in `damaged_records`. The scene's first version passed on the old code, because the bad frame's header shared a block with a good frame.
