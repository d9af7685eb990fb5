# Members on empty folders let copies onto the bucket

An independent tester found it. Copies of a cluster's disks started at new addresses, with two members on empty folders. Their catalog waited until the copied member restarted, and then rebuilt itself on a bucket that had gone on without it.

**Cause.** A member decided [whether its cluster may be a copy](../open/bug-copied-disks-use-the-clusters-bucket.md) as it started. An empty one had no table to tell by, and counted as no copy.

**Fix.** Such a member decides when it is about to rebuild, by the table that it has been given since.

**Left.** Members that are all empty, with `--rebuild`, still go by a greeting from a known disk, which a copy gives too.

**Cost.** None.

**Test.** The scene `copied_disks::members_on_empty_folders_let_no_copies_onto_the_bucket`.
