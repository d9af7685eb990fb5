# The first whole run with footholds, deep stacks and the feed

The tests of fa155c3b8 ran on a machine with a load of over 100, and 17 of 2,800 failed. These are the causes of those that had to do with neither footholds nor the compute's batches.

| test | cause | what changed |
| --- | --- | --- |
| `parts_cost_no_round…` | The lane for prefetches always lets one read in, so that checkpoints never starve. A large head's front took that for room, and fetched 2 MB on a full link | the product: it is guessed only if the link stays calm with it. My first fix left its own bytes out, and failed |
| `slow_bodies_stop_the_hedges` | The store's client now leaves the hedges of awaited reads to the scheduler | the test says so, and requires that the client reports the strain |
| `a_scoped_token_makes_no_call…` | Named tokens may now follow a team's changes | the test requires that a scoped one sees nothing outside its scope |
| `a_later_releases_fields…` | The tag that it took for unknown is now in use | another tag |
| `nor_one_of_a_forgotten_roll_over…` | Its set-up needs a roll-over that keeps an old member in another zone than the new one. That depended on the database's random id, so any shift of the draws could break it | two spare log nodes are down from before the roll-over until the power cut. It and its twin pass eight seeds of eight |
| the checks of shapes, layers and weakenings | a magic that wasn't listed, a circle of two modules, and a renamed call | each was mended |

The next run failed `a_database_is_listed_when…`, which then failed four times in nine. A take-over could begin before the follower's call, and the new compute then answered that it knew of no commit. A database is now listed as its take-over begins.

That run also failed `writers_of_random_keys…` again, at 194 MB against its 192. The server's memory rose in spikes far above what it held between checkpoints, so a server of up to 128 MB now takes half as many records. And seed 3 of `a_writer_soon_leaves_two_stalled_disks_after_a_slow_spell` took 2.07 s against its 2, while fifteen other seeds passed. It seems to wait its second twice. [The cause](../bugs/log/bug-writer-passes-a-late-spare-over.md) was found later.

Seventeen failures at once came from landing work after only its nearest tests. A build of all the tests takes 25 minutes on four cores, so nobody ran them.

## Idle databases on a quiet machine

A release build of d238a7e85 ran three times on 32 quiet cores, with the flat store. These are idle databases with their footholds, which took 5.97% of their size. They are not fully cold.

```sh
tidewell-load --tidewell target/release/tidewell --dir cluster --seed N --up "--page-servers 1 --node-option page=--disk-cache-mb=24000" \
    sessions --apps tracker,market --sizes-mb 8192 --databases 24 --days 1 --rate 1.7 --link-mb 200 --cases idle
```

| p50 / p99, ms | a new user's first page | later page | write | MB a session |
| --- | --- | --- | --- | --- |
| seed 1 | 629 / 980 | 6 / 651 | 358 / 811 | 1.0 |
| seed 2 | 569 / 958 | 6 / 646 | 337 / 818 | 0.9 |
| seed 3 | 566 / 1,013 | 7 / 713 | 327 / 814 | 1.2 |

Each first page's p99 is the slowest of 24, and all three miss the goal of 950 ms. `tracker`'s medians were 654 to 707, and `market`'s 423 to 464. A session fetches a thirtieth of its budget of bytes, so there is room to guess more, and the foothold is still chosen by the old ranking of heat.
