# Uploads that kept failing passed for progress

An independent test of storage found it. It came in with the change that waits for a slow store.

**It showed** behind a proxy that read each upload and answered 504 after 15 s. A large commit held the write lock for over 200 s, where it should have been refused after 20 s without progress.

**Cause.** Every byte that left counted as progress, those of each resend too.

**Fix.** A payload's bytes count only beyond the furthest that any attempt at it has come. The count is still the whole process's, so another database's upload can put the refusal off for as long as it gets on.
That is bounded, since each request has its own patience. In a scene, one hung request beside another database's large commits was sent again after 30 s, and its transaction committed. A second silence fails it.
Counting for each upload apart would refuse sound ones that share a slow store, while their bytes wait unseen in buffers.

**Cost.** A resend that takes over 20 s to catch up, with nothing else moving, counts as stuck.

**Test.** The store client's `bytes_that_are_sent_again_are_no_progress`.
