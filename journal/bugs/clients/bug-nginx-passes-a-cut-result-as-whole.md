# Behind nginx, a cut result passed for a whole one

An independent test of the real clients found it. Two clients got 1,489 rows of 40,000 and no error.

**Cause.** nginx asks in HTTP/1.0, so the answer ends with its connection, and each part ended with a whole line.

**Fix.** The last two bytes of each part wait for the next, so a cut falls inside an entry. A killed gateway can stop at any byte, so such a
connection is also set to end with a reset until its answer is whole.

**Test.** `failed_requests::cursors::an_answer_that_is_cut_short_never_looks_whole_without_chunks`.
