# A healthy list hides damaged records

Found by an independent tester.

**How it showed.** Two copies of a commit were damaged while uploads were stuck. Every node was listed as healthy, so the third disk was replaced, and the commit was lost.

**Cause.** Nothing read a record back while it waited for its upload.

**Fix.** Each log node reads its live files back in a loop. A bad frame makes it unhealthy, and sets off the repair.

**Cost.** Reads of up to 16 MB/s on a busy node, and memory for one file. A pass over a backlog of 1 GB takes a minute. A bit can flip just after any check, so the manual has the operator drain a node first.

**Test.** `a_damaged_record_that_nobody_reads_is_found`.
