# Every route and function, on large inputs

Each new feature used to begin outside the budgets, so we looked for the rest at once.

**SQL.** The fuzzer's `sql` target now counts the whole heap, and the CPU time of the longest turn that held no seat. libFuzzer's inputs are too short to reach either bound, so two seeded tests make large ones.
One gives the seeds long names and up to 30,000 repeats. The other calls each function with values of up to 900 KB, just under the size that takes a seat by itself.
700 inputs of each seed and 60 of each function found nothing, with turns held to 300 ms. CI runs 10 and 4, and allows a second. The checks haven't been tried on a build with one of the old bugs.

**Routes.** A team with 2,000 databases, one of them with 2,000 wide tables, sent each of 72 calls 40 times at once, with 60 KB in the body's fields, and left the answers unread. The admin's routes only refused it, and most of Turso's were left out.
No node ended, and none of another team's writes failed. Dumps [got 500 where 429 was due](../bugs/0.3.0/bug-diff-without-room-has-an-unknown-outcome.md), and the first two protocols took the gateway to 1.1 GB, [as a query on each database does](../bugs/0.3.0/bug-each-query-fills-a-gateways-memory.md).
