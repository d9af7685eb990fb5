# A rebuild whose store lacked the last era gave out its terms again

An independent test of the catalog found it.

**It showed** as reads that got 503, or a suspend that never ended, while every node was healthy. The cluster had been rebuilt before, and that catalog's backup was gone.

**Cause.** The new catalog took an era that the running nodes had already heard of, so they took its news and its terms for old.

**Fix, cost and test** are those of [the revocation that ended nothing](bug-revocation-misses-tokens-after-an-old-copy.md), which had the same cause.
