# One database's hung reads kept other cold writers waiting

[A tester](../../measurements/checked-commits-tested.md) hung the store's reads of one database. Cold writers of others on that page server then waited 10 s or more.

**Cause.** Large prefetches and fills share rooms, at which databases take turns. A turn says who goes next, and not how much one may hold. So reads that never ended came to hold all of a room.

**Fix.** A database takes no more while it holds three times what is free. One alone gets three quarters of a room, a second hung one three quarters of the rest, and ten busy ones together nearly all.
A fixed half for each was weighed: it halves a lone writer's speed, and two hung databases would still take everything.

**Test.** `a_reader_whose_reads_hang_leaves_room_for_another` was an expected failure, and now passes.
