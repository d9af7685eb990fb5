# An export kept deleted locations

An independent tester found it. A deleted R-Tree row's id and coordinates were in a later export, even after `VACUUM`.

**Cause.** SQLite only lowers a node's count of cells, so its last cell stays in a live blob.

**Fix.** A patch zeroes the freed cell. That left the cells that a release before 0.3.0 had deleted, which queries, dumps and local copies still showed.

Erasing those at a wake would be a commit that no client made, and a copy is served without a wake. So they are hidden on the way out. A second patch has SQL read each node as zeroes past its last cell, which covers dumps too, and makes `UPDATE … SET data = data` all that an import or an export needs. The gateway zeroes the same bytes in a copy's pages.

**Cost.** A pull that finds changes reads the interior pages of each R-Tree's table of nodes, and one leaf.

**Tests.** `protection::an_r_trees_node_*` in the engine's tests, and `an_r_tree_forgets_a_deleted_place`, `an_import_stores_no_place_that_an_r_tree_had_deleted` and `a_local_copy_gets_no_place_that_an_r_tree_still_stores` in those of transfers.
