# A rebuild read a retired disk in place of its replacement

Found by reading, after [a like bug in the leader](bug-retired-log-disks-displace-their-replacements.md).

**It showed** when a retired log machine came back at another address than its replacement's, during a rebuild. The replacement was never asked, and counted as a lost disk.

**Cause.** The census gave each name to its latest caller.

**Fix.** It ignores a caller that the backup or a roster shows to be replaced, by the leader's own rule.

**Cost.** None.

**Test.** The scene `node_names::a_rebuild_reads_a_replacement_and_not_the_retired_disk_of_its_name`.
