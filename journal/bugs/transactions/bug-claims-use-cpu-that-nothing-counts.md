# Claims used CPU that nothing counted

An independent tester found it. With 400 clients that each read and updated 100 rows of their own, 392 commits took 19.7 s of CPU, of which the usage had 1.4.

**Cause.** Each claim was compared with each claim of every other transaction, outside any fiber.

**Fix.** Each transaction's claims are indexed by row, and summed up by tree. The time of lining up is billed. That mended transactions with rows of their own, but 300 that shared rows still took 21 s for 307 commits, in a debug build.
So a transaction also waits its turn before it has claims, if they would meet over 2,048 of the others'. Sending it to the write lock was the other choice, but the lock's holder waits for every claim, and everyone then waits for it.

**Cost.** Only about twenty transactions of 100 rows overlap. Lining up takes no seat, since each step is now short.

**Tests.** `a_claim_is_compared_with_few_of_many`, `the_index_finds_what_a_search_of_all_would`, and `claims::a_crowd_of_large_transactions_takes_turns_and_all_commit`.
