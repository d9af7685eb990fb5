# An integrity check read a region again for each miss

The disk cache's scenes had dropped their `integrity_check`, because it ran for over 360 s. That looked like a livelock, and was none: on real processes the check ended, and was right.
But it read 8.4 GB from the disk cache for a database of 10 MB, and took 26 s, on a compute with 2 MB of cache.

**Cause.** A check, or a writer that keeps others waiting, fetches the whole region around a miss that lies near another. A check also looks each row up in each index, so its misses in a random index never end if the cache can't hold that.
Each then brought up to 1 MiB again, which pushed out the last. That takes an index of a few dozen regions and less memory than that, as a busy compute may leave a database. In a larger index, misses seldom meet.

**Fix.** A statement asks for a region at its first such miss, and then at its second, fourth and so on. Asking only once would have left a second table's chains, in regions that have since been dropped, to come a page at a time.

**Tests.** `an_integrity_check_reads_no_region_again_for_each_miss`, and every scene of the disk cache has its `integrity_check` back.
