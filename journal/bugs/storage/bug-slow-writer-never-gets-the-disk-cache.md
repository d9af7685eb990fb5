# A slow writer never got the disk cache

A tester sent one row at a time to an index that no memory held, with a store that took 60 ms. After two minutes every commit still waited for the store.

**Cause.** A database gets a shelf and a fill once it has missed 512 pages within 10 s. One that waits 60 ms for each can miss only 170.

**Fix.** That window stands still while a statement waits for its page server. The same writer is now quick after 28 s.
Counting a miss by its wait was weighed, but one slow spell of the store would then give every writer one of the 256 shelves.

**Test.** `a_writer_whose_misses_are_too_slow_to_be_many_gets_the_disk_cache`.
