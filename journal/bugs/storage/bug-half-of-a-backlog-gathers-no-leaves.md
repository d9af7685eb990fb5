# Half of a cold writer's backlog gathered no leaves

After the loss of both of their nodes, ten writers made 20,000 requests a second for the first 3 s, though their misses were now meant to share requests. The page server had 2,700 pages under way one by one.

**Cause.** A database that has just woken lets 16 requests look for their leaves, and each miss allows 16 more. A request used its allowance up when it began, and a miss counted only once its page had come.
So of 32 requests that arrived together, 16 went straight to the lock, and their scouts read groups a block at a time, with no fill to follow. We first blamed the two requests that come before a database keeps missing.

**Fix.** A request uses its allowance up when it has finished looking. The longest wait after that loss fell from 18.6 to 13.1 s.

**Test.** `a_cold_writers_groups_wait_in_memory_for_its_fill`, whose 32 clients start together.
