# A second connection to a replica failed for ever

An independent tester had two workers take turns at syncing one file. The second got "WAL frame insert conflict" from then on.

**Cause.** Each keeps its own count. The same frame numbers got other pages after each commit.

**Fix and cost.** [Stops](../../decisions/clients/stops.md).

**Test.** `a_frame_keeps_its_bytes_through_commits_new_replicas_and_sleep` and `two_workers_take_turns_at_one_file`.

**Still open.** A worker that is a generation behind the file compares its frames with those of the next. Its request is that of any replica that is behind. `two_workers_take_turns_across_a_generations_end` is an expected failure.
