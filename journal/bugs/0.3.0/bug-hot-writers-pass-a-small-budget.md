# Hot writers took a page server far past a small budget

[A benchmark](../../decisions/commits/copies-on-the-way.md#the-memory) found it: 270 to 294 MB against 96. An independent tester's 32 branches at once reached 398 MB against 384.

**Causes.** Four databases wrote 29 MB of random keys each, on 32 cores. Each figure is the peak resident size, with that row's change and those above it.

| cause | change | MB |
| --- | --- | --- |
| | none | 241 |
| Each thread's few blocks held whole huge pages | Under a budget of 1 GiB there are none | 171 |
| Freed memory stayed for 10 s. A record is copied for its upload and for its checkpoint, yet records could take two thirds of the budget | Under 1 GiB it goes back at once. Records get at most a third of what the process itself leaves, and the rest wait on the log nodes | 95 to 109 |
| A checkpoint's reservation was cut to fit, and its batches weren't | They shrink too | 92 to 101 |

The branches now peak at about 150 MB. Two worker threads in place of 32 changed little.

**Cost.** A server with a small budget makes more checkpoints, and takes more page faults. With the default budget, records get 618 MB and not 640.

**Left.** The process with its least cache and one checkpoint takes about 100 MB, whatever its budget.

**Test.** `writers_of_random_keys_fit_in_a_very_small_budget`.
