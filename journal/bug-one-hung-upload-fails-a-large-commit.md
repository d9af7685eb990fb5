# One hung upload fails a large commit (open)

An independent tester found it, while trying to break a fix. One hung request to a sound store can fail a large transaction, which then commits nothing.

**Cause.** A hang with no other upload beside it is blamed on the store, and so [gets no second try](bug-hung-store-keeps-large-transactions-for-two-turns.md).

No fix has been tried. Any other answer from the store could show that it works.

**Test.** `known-issues/one_hung_upload_fails_a_large_commit.py` is expected to fail.
