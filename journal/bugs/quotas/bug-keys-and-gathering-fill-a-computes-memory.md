# A statement's keys, and gathering for an insert, filled a compute's memory

An independent tester found it. An insert of 20 kB took 2.2 GB, on a table with an index of 1,000 columns. A default of 2 MB passed 3 GB, and 250 inserts with literals left 2.1 GB behind.

**Cause.** Each part of each key was copied for each row, and the lists that databases keep were bounded only by their lengths. The names of parameters were a list up to the highest number, so `?32766` cost 780 kB. Gathering ran outside any fiber.

**Fix.** A key has at most eight parts of 512 bytes. The kept lists and a program's listing count against their database. Gathering runs on fibers, so it takes seats, yields, is billed, and ends with its request. It takes its memory first, and stops once its database holds a quarter of its limit.

**Cost.** A write that gathers starts at least three more fibers. A key that differs only after its eighth column gets no route to its leaf.

**Test.** `footprint::the_keys_of_a_wide_index_take_little`.
