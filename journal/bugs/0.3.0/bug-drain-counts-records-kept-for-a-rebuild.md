# A drain never ended after a rebuild that lost commits

An independent tester found it.

**It showed** as a count of databases that never fell, though all were idle and uploaded.

**Cause.** A log node rightly keeps records that a rebuild left out, in case of another. It counted their databases as work.

**Fix.** A database is *shelved* once its row lists none of the node's segments, and is of a later lineage or absent. The count leaves those out, and `tidewell_log_shelved_databases` shows them.

**Cost.** Removing a drained node can take such records with it.

**Test.** The end of the scene `old_buckets::a_commit_is_not_put_on_another_historys_head`.
