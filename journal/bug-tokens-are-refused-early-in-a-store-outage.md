# New tokens are refused early in an outage of the store (open)

An independent tester found it, while trying to break a fix. While the store is down, new tokens, exports and restores can be refused well before the 5,000th.

**Cause.** Their [audit entries go to the log nodes](bug-rebuild-loses-the-record-of-a-restore.md), whose sheet reuses freed cells only once it has filled. One run had room for 392.

No fix has been tried. The sheet could be a ring.

**Test.** `known-issues/tokens_are_refused_early_in_a_store_outage.py` is expected to fail.
