# The last listed member of the catalog never rejoined on an empty folder

Found by an independent test of the operator's tools.

**How it showed.** Two of three members were replaced on new addresses, with no change to `--catalog`, as the manual allows. The third then lost its disk. It waited for the two retired addresses for good, and a gateway that restarted found no catalog, though a majority was working.

**Cause.** After a start, a node knew no member but those on its command line.

**Fix.** The leader introduces itself to each absent member, and one that knows no voter asks the leader too. Every node also records the members that aren't on its list in the file `members`, and tries them after a restart.

**Cost.** One small file, written when a member joins.

**Test.** `catalog::nodes_find_the_catalog_when_only_the_last_member_on_their_list_is_left`.
