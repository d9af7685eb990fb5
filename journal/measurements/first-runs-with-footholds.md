# The first whole run with footholds, deep stacks and the feed

The tests of fa155c3b8 ran on a machine with a load of over 100, and 17 of 2,800 failed. These are the causes of those that had to do with neither footholds nor the compute's batches.

| test | cause | what changed |
| --- | --- | --- |
| `parts_cost_no_round…` | The lane for prefetches always lets one read in, so that checkpoints never starve. A large head's front took that for room, and fetched 2 MB on a full link | the product: it is guessed only while the link is calm |
| `slow_bodies_stop_the_hedges` | The store's client now leaves the hedges of awaited reads to the scheduler | the test says so, and still requires that other reads get none |
| `a_scoped_token_makes_no_call…` | Named tokens may now follow a team's changes | the test requires that a scoped one sees nothing outside its scope |
| `a_later_releases_fields…` | The tag that it took for unknown is now in use | another tag |
| `nor_one_of_a_forgotten_roll_over…` | Its set-up needs a roll-over that keeps an old member in another zone than the new one. That depended on the database's random id, so any shift of the draws could break it | two spare log nodes are down from before the roll-over until the power cut. It and its twin pass eight seeds of eight |
| the checks of shapes, layers and weakenings | a magic that wasn't listed, a circle of two modules, and a renamed call | each was mended |

Seventeen failures at once came from landing work after only its nearest tests. A build of all the tests takes 25 minutes on four cores, so nobody ran them.
