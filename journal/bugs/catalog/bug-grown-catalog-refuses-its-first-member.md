# The first member of a grown catalog couldn't come back on an empty folder

An independent test of the catalog found it, as a case that [an earlier fix](bug-last-listed-member-never-rejoins.md) had missed.

**It showed** when a catalog of one had been grown to three, with no change to `--catalog`. The first member, on an empty folder, said that every member was empty and advised `--rebuild`, while the others served.

**Cause.** With only itself on its list, it had heard from everyone at once, before the leader could introduce itself.

**Fix.** If the store belongs to a cluster, such a member waits 4 s for an introduction. If the others have no leader for all that time, it still gives the wrong advice, and just needs starting again.

**Cost.** The rebuild of a catalog of one starts 4 s later.

**Test.** `catalog::the_only_listed_member_of_a_grown_catalog_rejoins_on_an_empty_folder`.
