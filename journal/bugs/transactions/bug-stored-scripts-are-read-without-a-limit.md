# Stored scripts were read without a limit

Found by an independent test of teams and limits. A pipeline that named a blank script of 1 MB 100,000 times kept a core busy long
after a revocation and an erasure, and was billed 1 ms.

**Cause.** A script was read before anything yielded or looked for a cancellation. The looks for a COMMIT and for a write also
read a stored text anew for each request that named it.

**Fix.** Taking a stored text is a point at which a request yields or stops. The looks share one function, which reads each text
once.

**Cost.** None.

**Test.** `a_stored_script_that_is_named_over_and_over_ends_with_its_token` and
`a_look_for_the_commit_reads_a_stored_script_once`, in `isolation::stopping`.
