# An export kept deleted locations

An independent tester found it. A deleted R-Tree row's id and coordinates were in a later export, even after `VACUUM`.

**Cause.** SQLite only lowers a node's count of cells, so its last cell stays in a live blob.

**Fix.** A patch zeroes the freed cell, which covers queries and local copies too. An import and an export also zero the end of each node. A query of a tree's nodes, a dump or a local copy still shows what an earlier release stored there.

**Cost.** An import or export reads the nodes once for each count of cells.

**Test.** `protection::an_r_trees_node_keeps_no_deleted_place` in the engine's tests, and `an_r_tree_forgets_a_deleted_place` and `an_import_stores_no_place_that_an_r_tree_had_deleted` in those of transfers.
