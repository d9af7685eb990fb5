# A large row took several times its share of a gateway

An independent tester found it. One row of 20 MB of control characters took 495 MB, on a share of 128 MiB.

**Cause.** A charge was capped at the team's share, whatever the row took.

**Fix.** A read takes room for its records before it gathers them, and for their JSON, whose length it counts, before it writes that. Schemas are charged too. What no wait could make room for gets `TOO_LARGE`.

**Cost.** The answer isn't streamed. So by default a feed refuses the update of a row with over about 70 MB of control characters, and a shape refuses a blob of over about 110 MB. Both figures are worked out, and not measured.

**Tests.** `gateway_work::a_row_that_can_never_fit_is_refused_and_the_rest_keep_within_the_budget`, and the feed's `a_read_asks_for_room_for_a_large_row_and_its_json`.
