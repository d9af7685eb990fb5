# Feeds and shapes waited for the room that they held

An independent tester found it, before any release had it. With `--memory-mb=1024`, one team made 80 calls at once on 40 databases of one row. They stood still for 20 s, and 17 got 429. 0.4.0 answered all in 0.2 s.
With 96 followers of four teams that called again after a refusal, the gateway was still stuck ten minutes later.

**Cause.** A read takes 8 MiB for its answer, and then waits for a turn, which takes 24 MiB of the same budget. The answers' room could fill the budget, so that nobody got a turn. A filter holds its rows while it waits in the same way, and a pull its turn.

**Fix.** The last thing that such work waits for is taken with `Share::take_last`. That goes before new work, and may pass the budget's limit if nobody has passed it yet. Its holder waits for no more memory, so some work always ends.

| option | why not |
| --- | --- |
| take the turn first | turns can fill the budget too |
| take room and turn at once | a filter can't, since many shapes share its rows |
| let work that has begun pass the budget freely | unread answers could take 80% more |

These were judged by reasoning, and not built.

**Cost.** The part for work can be passed by 24 MiB.

**Still open.** A filter waits in the ordinary line for what is beyond 8 MiB, since passing the budget by a giant row would break it. So several shapes with giant rows can hold each other up for 20 s: `gateway_work::shapes_whose_giant_rows_fit_one_at_a_time_take_turns` is expected to fail.
A read also waits in that line with its cache, and a pull with its frames. No run stuck there.

**Tests.** `gateway_work::a_crowd_of_small_feeds_and_shapes_never_waits_for_the_room_that_it_holds`, and `work_that_fills_the_whole_can_finish_and_goes_before_new_work` in `tidewell-shares`.
