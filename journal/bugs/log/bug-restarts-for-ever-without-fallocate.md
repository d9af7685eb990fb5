# Without `fallocate`, a cluster started and could never commit

An independent tester found it. On ext3 the first write got `OUTCOME_UNKNOWN`, and the log nodes restarted three times a second, saying that their disks were full or had failed.

**Cause.** A log node made no file until its first append, and then took `EOPNOTSUPP` for a fault that might pass.

**Fix.** It makes a small file as it starts, with the same flags and calls, and refuses to run if the file system doesn't support them. A full or failing disk passes that trial, since the node must still serve what it holds.

**Not chosen.** Writing zeros in place of `fallocate` would be a second path that no supported file system takes, and would stall commits for a whole file's write.

**Test.** `a_file_system_without_fallocate_is_refused_and_a_full_one_is_not`.
