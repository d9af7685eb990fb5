# Wakes of small heads filled a page server's memory

A tester woke 160 branches whose heads of 35 KB each held 12 MB of zeros as records. A page server with a budget of 384 MB reached 2,200.

**Cause.** A head was settled by its records' compressed size, and a load expanded them before anything counted them.

**Fix.** A load of over 1 MiB of records waits for room, by the sizes that they state, which has other databases make checkpoints. A database that comes to rest with that much gets a checkpoint.

**Cost.** Such wakes wait while memory is short.

**Test.** `many_wakes_of_small_heads_whose_records_expand_fit`.
