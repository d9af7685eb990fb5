# Two recoveries gave a database the same history

An independent tester found it.

**It showed** when a cluster came back from its bucket alone, twice. Local copies took the second history's changes on top of the first one's pages, and `sync()` succeeded.

**Cause.** A lineage came from the count of rebuilds in the backup. Recoveries from copies form a tree, so two of them took the same number.

**Fix.** A rebuild's lineage is the cluster's time in seconds. If that isn't past every lineage that it has seen of the database, it passes them by a random step.

Random bits alone would have told the two apart, but the later would be lower half of the time. Trimming, sweeping and the search for forks all take a greater lineage for a later one, and would each have needed a case for two with no order. Adding random bits below the seconds would push `term` in the API past what a JSON number holds exactly.

**Left.** Two clusters that are rebuilt from one copy side by side, in the same second, share a lineage, but [not a history](bug-recoveries-in-one-second-share-a-history.md).

**Cost.** A rebuilt database's terms and generations take 4 more bytes each. No format changes.

**Test.** The scene `old_buckets::two_recoveries_of_one_copy_share_no_term_and_no_token`.
