# A rebuild and the notes passed over log nodes whose drain never ended

A developer found it, while looking for other routes to [the same mistake in the fence](bug-fence-passes-over-an-unfinished-drain.md).

**How it showed.** Two scenes show harm:

- A backup had two log nodes as dead and then drained. They came back, were undrained and took twelve commits. A rebuild that they were late for didn't wait, and the database served without those.
- Three of four log nodes were down and drained, so a revocation was acknowledged with a note on the fourth alone. The catalog restarted on old disks, without that node or the store, and the token worked again.

**Cause.** The rebuild's census and the leaving of notes each took any node that was draining and dead for one that had left.

**Fix.** Both go by `read::has_left`, as the restart gate and the fence do, and the canvass has lost its special case for rebuilds. Gateways and log nodes don't have the table, so for them only a retired node has left.

**Cost.** A rebuild waits for two such machines until they are back or named in `--rebuild-without`. If they leave one log machine running, a change that must be noted gets `OUTCOME_UNKNOWN` until one is back or retired. Beside one running log machine and others that have left, a new token waits for the backup.

**Tests.** The scenes `half_roll_overs::a_rebuild_waits_for_log_nodes_that_went_down_before_their_drain` and `a_revocation_is_not_noted_on_one_machine_for_drains_that_never_ended`.

`a_rebuild_does_not_wait_for_log_nodes_that_were_drained_and_stopped` stopped its nodes as soon as their drains began, which is this bug's case. It now waits until each shows no databases, as the manual says to.
