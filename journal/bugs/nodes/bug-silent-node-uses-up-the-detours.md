# One silent node used up all tries for detours

Found by an independent test of the log and the catalog.

**How it showed.** With one compute paused, a cut link to the other took no detour, and all six requests under way got `OUTCOME_UNKNOWN`.

**Cause.** One budget of tries served the whole process, and the search for the paused node took every token as it came.

**Fix.** Each address has a reserve of two tries for when the shared budget is empty. A search that finds a way gets its tries back, so a real cut never runs out.

**Cost.** When everything is slow, a process can open two more connections in vain for each peer, and then one every two minutes.

**Test.** `searches_for_nodes_that_have_stopped_leave_room_for_a_cut`, in `tidewell-net`'s `detours`.

Capping each address's share of the one budget would have opened no more connections. But then two bad go-betweens would starve a real cut.
