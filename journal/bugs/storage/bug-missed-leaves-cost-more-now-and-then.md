# A fill began again and again in a full cache

`a_missed_leaf_costs_little_more_than_itself` allows 10,240 bytes a row. It counted 15,440 in one whole check of three, and 10,831 in one of 14 runs side by side.

**Cause.** We suspected checks of seals, but a log of every read showed none in 36 runs. The added bytes were whole groups from the tier, for the compute's fill.
A fill takes only free room, which it had as the last sixteenth of the cache being unused. The clock drops a sixteenth of a database's pages at a visit. So a full cache now and then seemed to have room, and the fill began again, until the clock had to drop as much once more.
0.4.0 has the same code, and had passed its 14 runs by luck.

**Fix.** From when the cache is first exceeded, it has no free room until a quarter of it is unused. A database still fills its shelf, or half of its share of memory.

| runs side by side, on four cores | those with a fill after the cache was full | the most that those read |
| --- | --- | --- |
| before | 20 of 24 | 10.8 MB |
| after | 0 of 64 | |

**Test.** `a_fill_takes_free_room_but_none_that_the_clock_has_made`. The first test is unchanged.
