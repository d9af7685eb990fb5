# Departed `BEGIN`s passed the lock from one to the next behind HAProxy (open in part)

An independent tester found it. With HAProxy's defaults and a steady arrival of transactions that time out after 2 s, none of 314 committed. [The earlier fix](bug-timed-out-writes-keep-the-lock-behind-haproxy.md) helped only a single client.

**Cause.** A hang-up shows only a few probes later, so the head of the line was always the client that had just left.

**Fix.** A gateway remembers for 10 s how long each departed `BEGIN` had waited. One that gets the lock within 500 ms short of such a wait gives it back, and asks again 500 ms after that wait has passed.
The real driver began ten transactions a second through HAProxy, while another program held the lock for the first 4 s. Without the fix none of 300 committed. A first version asked again with no margin. It committed 54 to 190 in four runs, and the stall came back. With the margin, 275 committed in one run.

**Cost.** While others time out, a patient client can lose its place in the line and up to a second, once.

**A second fix.** The first left out streams that had been used, on the wrong guess that their `BEGIN` can't be sent twice. But a baton that needs no connection holds all of its stream's state, and each use of it starts a new stream. So they now step aside too.
With one query before each transaction, none of 300 committed in each of three runs. With the fix, 274, 274 and 275 did.

**Open.** A stream with temporary objects needs its connection, so its `BEGIN` keeps its turn. So does that of a client that [gets no probes](bug-timed-out-writes-keep-the-lock-behind-haproxy.md).
In one run each, none of 300 committed with a temporary table, or through `@libsql/client` with a time-out in its `fetch`. With `option abortonclose`, 280 did.
No fix has been tried for these. Probing `@libsql/client` would take the status from its failures, and its `BEGIN` comes with other statements.

**Tests.** `failed_requests::serverless_losses::a_begin_gives_up_its_turn_if_another_left_after_about_as_long_a_wait`, and `so_does_one_on_a_stream_that_has_been_used_and_it_keeps_its_settings`. `so_does_one_on_a_stream_with_a_temporary_table` is expected to fail.
