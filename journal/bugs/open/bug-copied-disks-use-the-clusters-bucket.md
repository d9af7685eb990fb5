# Copies of a live cluster's disks use its bucket (open)

[The journal](../0.3.0/bug-copied-disks-pass-for-the-cluster.md) had it first.

**It shows** when copies start where they reach the bucket and none of the cluster's nodes. Their catalog found itself behind the backup, rebuilt itself and took the bucket over. Each side would then delete objects that the other needs.

**Cause.** A greeting from a known disk counted as proof that the old catalog was gone, and a copy has the same id.

**Fix, in part.** A cluster that has really moved has all that its backup has. So if every member's address is new, no node answers at a former one, and the backup reaches past the leader's log, the catalog writes nothing and waits for `--take-over-store`. One wake or upload since the copies were made is enough.

**Left.** Two kinds of copy pass:

- Those of a cluster that has changed nothing since. Their disks, options and bucket are byte for byte those of a move.
- Those in another network with the same addresses. They are those of a cluster whose disks have all gone back, which must recover unaided.

No rule on the copies' side can refuse one of such a pair and admit the other. The live cluster would have to write to the store all the time, even while idle, and every start after a power cut would have to outwait that pulse. A cluster that is cut off from the store would still be missed.

**Cost.** A cluster that moves to new addresses on old catalog disks needs the option.

**Tests.** The scenes `copied_disks::copies_that_reach_only_the_bucket_leave_it_alone` and `they_take_it_over_on_the_operators_word`. `they_leave_it_alone_though_the_cluster_has_changed_nothing_since` is expected to fail. It can't pass together with `identity::a_whole_cluster_may_move_to_a_copy_of_its_store_unless_that_is_old`, whose nodes see the same.
