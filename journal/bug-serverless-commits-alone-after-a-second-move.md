# The serverless client commits alone after a second move (open)

Found by an independent test of [the fix that hands losses on](bug-serverless-commits-alone-after-a-drain.md). Behind a proxy without `--public-url`, a transaction that held the write lock retries a lost statement, and that commits alone.

| it takes | cause, by reading |
| --- | --- |
| a take-over, and within 5 s a suspend or SIGTERM | `Losses::ages` leaves out the take-over's entry, which names no stream |
| a SIGTERM, and a wake that takes over 5 s | a handed loss ages while the gateway holds the retry |
| a SIGTERM while the other computes are down | nobody is told |

**What was tried.** Nothing yet. Handing on the take-over's entry, and starting the 5 s at the wake, should mend the first two.

**Test.** `failed_requests::orphans::a_new_streams_write_fails_after_a_take_over_and_a_suspend` is expected to fail. The second case has no test.
