# The serverless client committed alone after a second move

Found by an independent test of [the fix that hands losses on](bug-serverless-commits-alone-after-a-drain.md). Behind a proxy without `--public-url`, a transaction that held the write lock retried a lost statement, and that committed alone.

| it took | cause |
| --- | --- |
| a take-over, and within 5 s a suspend or SIGTERM | the take-over's loss names no stream, and was left out of the list |
| a move and a wake that took over 5 s together | the loss aged while the retry was held, at the compute's door or in the gateway |
| a wake on a compute that was down, drained or silent at the move | only the computes that took work were told |
| a restart of the whole catalog between the move and the wake | the first fix kept the list in the members' memory |
| a catalog that was down as the database left | the compute gave up telling it after 3 s, and then suspended without the list |

**Fix.** The leaving compute records the list with a command, `HandOnLosses`, and suspends only once that is answered. If it ends first, the database is taken over, which is a loss too.
The leader puts the list in the next placement, so any compute gets it. The list has every loss whose refusals hadn't ended when the
database stopped admitting requests. The 5 s begin anew at the wake, and a request is dated before it waits. A loss is dropped when it is a minute old, or when a later primary leaves without it.

Two other ways were weighed and not built. A starting compute could ask the others, but then every compute has a link to every other, and health judges each link. A stopping one could leave
such a database to be taken over, which covers no drain, and a client's return couldn't end those refusals.

**Cost.** Without the URL, innocent new connections' writes fail for 5 s after a wake that comes within a minute of such a move, and the database stays awake for that long. The move takes one more command.
That command and its record, `TWlt`, are new stored formats. The record stays until a primary that inherits it leaves, another replaces it, or the row is dropped.

**Test.** In `failed_requests::orphans`, `a_new_streams_write_fails_` followed by `after_a_take_over_and_a_suspend`, `though_a_long_query_holds_up_the_suspend`, `though_it_is_held_for_a_compute_that_starts_late`,
`after_the_only_compute_has_let_go_and_restarted`, `after_a_suspend_and_the_death_of_the_catalogs_leader`, `after_a_suspend_and_a_restart_of_the_whole_catalog` and `after_a_suspend_that_had_to_wait_for_the_catalog`.
The real client showed the first two rows and the last two before their fixes, and none after them. No test covers the dating of a request that waits out a drain's pause.
