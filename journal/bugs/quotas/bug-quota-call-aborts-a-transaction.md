# A quota call aborted a transaction

Found by an independent test of teams and limits. After a change to a team's quota, an idle transaction was aborted in 10 s "while
another writer waited". If it kept working, the call gave `OUTCOME_UNKNOWN` instead.

**Cause.** To make a quota hold from its call, the primary read its size under the write lock, and so joined the line as a writer.

**Fix.** It waits only for a commit that is changing the page count, which holds a lock of its own. An open transaction finds the
ceiling at zero when it commits, and asks the catalog. Giving room back after a shrink goes the same way. A primary whose claim ends
first now says so, and the gateway tells the next one.

**Cost.** One uncontended lock for each commit that changes the page count.

**Test.** `isolation::quotas::a_quota_call_leaves_an_open_transaction_alone_and_binds_its_commit`.
