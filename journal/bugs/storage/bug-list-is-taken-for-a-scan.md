# A list of twenty rows was taken for a scan

Fixed. Found by the benchmark `peak`, with whole shares on virtual machines.

**How it showed.** One statement of an idle database, `WHERE projectId = ? ORDER BY createdAt DESC LIMIT 20 OFFSET 20`, fetched 31 MB in 36 whole groups. Others' reads queued behind those for up to 700 ms.

**Cause.** Inferred from the code, and then shown by the test. A busy project's newest rows are spread evenly over a table's end, so they often lie under one interior page after another. Read-ahead takes three neighbours for a scan, at any level, and asked for the groups of the next 10 to 48.

**Fix.** A run that began among interior pages, and so without any run of leaves, asks for those pages alone until it has taken 64 steps. A database with outlines has them on disk. In one without, each brings its group as before.

**Test.** `a_list_with_a_row_under_each_parent_asks_for_no_whole_groups_and_a_scan_does`, in `tidewell-streams`.
