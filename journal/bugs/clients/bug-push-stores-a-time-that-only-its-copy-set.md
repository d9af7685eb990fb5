# A push stored a time that only its copy's trigger had set

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent tester's copy soft-deleted a task that another client had moved, and closed an order that was no longer shipped.

**Cause.** No note of the time counted as a stray. But one that replaces NULL is a flag.

**Fix.** A time is a stray if the column has none, and the next cause gives it none on the server. A value with no digit but 0 counts as none.

**A wrong guess.** That first held beside every cause, and six of 800 random programs were newly refused. A pull replays an upsert as a deletion, an insert and a direct write of its time. So beside an insert it holds only for a trigger that searches for its rows.

**Cost.** A direct write of a first time is refused beside a change whose trigger could have made it.

**Still open.** A stale time can replace an earlier one. To refuse that would again [stop the later of two devices](bug-same-change-on-two-devices-stops-a-copy-for-good.md) that make the same change. `so_is_a_later_one` is expected to fail.

**Tests.** `a_first_time_is_stored_only_where_the_servers_trigger_sets_one`, which failed before, and `a_pull_may_have_replayed_an_upsert_and_its_first_time`.
