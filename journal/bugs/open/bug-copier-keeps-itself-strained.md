# The copying of footholds can keep itself slow

Open, and it has no test yet. Found by the project's own benchmark `peak`, in its set-up on 21 virtual machines. It costs only time.

**How it showed.** Each of three page servers was to copy about 8 GB of footholds from a store with no latency, with no wakes under way. One reached 200 MB/s. The other two made 3 to 7 requests a second for minutes, at 4 to 50 MB/s and a tenth of a core, and the aged evictions timed out after 300 s.
Four other set-ups took 50 to 110 s for that step. The refill after a lost disk uses the same code.

**Cause, by reading.** `copy` in `residency/copier.rs` holds each request for 2 s while the store's client is *strained*. Up to eighteen requests of 8 MB then leave together.
Each body arrives at under 40 MB/s, which `Congestion` takes for a full network. With no other reads, nothing ever says otherwise. That allows nine requests a second, which fits what was measured. 44b444fa has the same code.

**What was tried.** A build in which awaited copies skip the pause took 81 s for that step, once. That is within the usual range, so it doesn't prove the cause, and it leaves the refill as it is.

**A likely fix.** While the client is strained, send one request at a time, so that the measure can recover. One that hangs must not hold up the others.
