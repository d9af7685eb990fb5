# A disk went back to its retired name, after going back a release

Found by reading what the name, the roster and their calls do beside the release before. None of them waits for an upgrade to be final.

**It showed** when a renamed host went back to the older release, which ignores the folder's name and takes `--name`. The operator retired the old name. Upgraded again, the node took that name from its folder, and the one that held its segments stayed dead.

**Fix.** A node that starts under a retired name takes the live one that the catalog has for its disk. The manual also says which `--name` to go back with.

**The rest is safe as it is.**

| beside the older release | what happens |
| --- | --- |
| the files `name` and `roster` | it reads only the files that it knows |
| a roster that went stale meanwhile | it is brought up to date from the fleet, which drops no name. Until then a stale entry can only add a wait |
| `ReadRoster` | an older log node refuses the call alone, and counts as having an empty one. A rebuild then knows at least what the older release's would |
| `IsLogNeeded` | an older leader refuses the call alone, and the disk stays retired |

Gating them would only leave a cluster without those guards for longer.

**Test.** The scene `node_names::a_disk_keeps_a_name_that_it_took_after_going_back`.
