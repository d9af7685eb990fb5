# A restarted pod stayed down after a stale answer of DNS

An independent tester found it.

**It showed** when two pods restarted together, and one took the other's old IP address while DNS still gave that. The other was listed as down from then on, through any number of restarts.

**Cause.** The leader's link for that pod led to the first one, whose answers to probes passed for those of a process that had replaced it.

**Fix, cost and tests** are those of [the hung databases](bug-stale-dns-answer-hangs-databases.md).
