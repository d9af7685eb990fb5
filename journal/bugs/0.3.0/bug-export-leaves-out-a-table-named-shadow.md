# An export left out a table named like a graph

An independent tester found it. A user's table `NAME_shadow`, beside the vector index `NAME`, was missing from an export.

**Cause.** It passed for libSQL's graph if libSQL's table of settings existed, and an import kept that one when no index was left.

**Fix.** An export drops no table. An import drops a graph only beside one of libSQL's own indexes, and only if it has a graph's columns. A user's table named `tidewell_vector_indexes` keeps its rows too. If its columns differ, the export leaves the indexes as they are stored.

**Cost.** None.

**Test.** `no_table_of_the_users_is_taken_for_a_vector_indexs`, in the tests of transfers.
