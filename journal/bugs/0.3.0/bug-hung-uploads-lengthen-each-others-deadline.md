# Hung uploads lengthened each other's deadline

The journal listed it as [a cost](../storage/bug-slow-store-behind-buffers-counts-as-stalled.md). While the store hung, four large transactions kept their write locks for 133 s.

**Cause.** The deadline was the time that all bytes under way would need, and nothing bounded those.

**Fix.** A compute's uploads wait in line beyond 28 MiB, or beyond what the store took in the last 4 s, so a quick store isn't held back. If no upload of a MiB or more succeeds meanwhile, the deadline is at most 56 s. Those that have waited in line for 20 s are then refused too.

**Cost.** Hung uploads can delay or refuse a sound one. A store that suddenly becomes fourteen times slower can be taken for hung once. Throughput wasn't measured.

**Tests.** `a_hung_upload_is_found_within_a_minute_beside_three_that_have_hung`, and `a_crowd_waits_for_a_slow_store_and_is_refused_within_a_minute_by_a_hung_one`.
