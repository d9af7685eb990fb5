# A write that had waited for a claim outlived its client

An independent tester found it. The write waited for a concurrent transaction, and then for the lock. It committed 2 s after its client had hung up.

**Cause.** The wait for claims went through the call for the lock, which marked the request as the lock's holder. Any work of over a millisecond before the wait had the same effect, and so had a lock that was refused.

**Fix.** A request has one phase: running, in line, or having had the lock. Only a lock that is granted leads to the last. The waits for claims and for gathered pages are waits in line.

**Tests.** `nothing_but_the_lock_keeps_a_writer_whose_client_has_gone`, and `abandoned::so_is_one_that_has_waited_for_a_claim_first`.
