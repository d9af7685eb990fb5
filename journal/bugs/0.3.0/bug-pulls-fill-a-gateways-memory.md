# Pulls filled a gateway's memory

Found by an independent tester. 32 pulls of 2 MB from sleeping databases took over 2 GB of a gateway.

**Cause.** Each had a cache of 64 MiB, and [its pages kept their groups](bug-pulls-pass-the-page-servers-budget.md) besides.

**Fix.** The pages are copies, and a pull's cache has 8 MiB. The turns at pulls then bound a team's caches to 320 MiB, and the 16
that linger add 128 MiB.

**Cost.** A pull whose pages return to a group much later fetches it again.

**Test.** That bug's, for the copies.
