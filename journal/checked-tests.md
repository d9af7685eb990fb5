# Tests that an independent reader checked

Someone who wrote none of this code read each changed test, and ran some tests with their fix taken out. [The promises](promises-that-changed.md#conditions-added-since-7bae59b3) were checked too.

## Changed tests

| change | verdict |
| --- | --- |
| `a_hiccup_leaves_no_zone_out_of_a_segment` waits 2 s first | Sound, and it still fails without its fix. The wait left out a wake from before a third zone is known, so `a_database_that_woke_before_a_third_zone_was_known_moves_into_it` was added |
| `every_client_survives_a_new_id…` retries its reset | As strict. Only the fault is retried, after 503 or `OUTCOME_UNKNOWN`. It must succeed, and no check of a client changed |
| `every_stored_cluster_opens` accepts each rebuild | The hold is [right](bug-old-log-disks-prove-an-old-backup.md), but the test had stopped checking it. It now requires both holds |
| `a_rebuild_waits_for_log_nodes_that_its_backup_lacks` | The same. It now requires both holds, and their reason |
| `log_disks_that_have_moved_to_nodes_of_other_names_are_read` | As strict as the tester's script: only the moved disks have the commit, and the backup lacks its wake |
| `a_reset_bars_any_number_of_copies` | Stricter. The trash can't help, and it expects the same refusal as `a_push_undoes_no_reset` |
| `a_large_commit_on_a_hung_store_is_refused_within_a_minute` | The same fault, code and bound, with the new message |
| tests of lost heads empty the tiers | As strict: no other copy of the head is left |
| `small_pages` | Stricter on MinIO. SeaweedFS keeps its old case, and the new one is an expected failure |
| `random_migrations`, the layer writer's model, and full disks in `disks` and the fault run | Stricter |
| imports in WAL mode, word classes, and a cascade's moved child | Expected failures that became passing tests, with more cases. Turso's upload keeps its expected failure |
| the fault run's local copies | Stricter. `START_AFRESH` is excused only after a new history, or where the database may be gone |
| a replayed upsert | Its fix was undone, and its test became an expected failure again. `a_row_that_comes_back_with_another_unique_value_loses_no_children` was deleted with it, though it passes, and is back |

That covers the changes from 539cc4a7 to ac35dbfa. These verdicts are from reading, but for the first, third and fourth.

**The script for moved log disks** still fails, and is wrong. It waits for a node of the new name, and [a folder now keeps its own](bug-renamed-hosts-lose-their-log-disks.md). When it waits for the old name, and lifts the drain, all ten commits survive.
They also do if the disks are moved and the old names retired on 7bae59b3, and the cluster is then upgraded. Each was one run.

**A test's second scene never ran,** since each seed's process ends with the first. Two tests had one, and were split. A search found no third, and the simulator now refuses it.

## Without the fix

Each but the third disk's was also run with its fix, and passed.

| taken out | test | how it failed |
| --- | --- | --- |
| a marked row waits for drained nodes | `a_marked_row_waits_for_drained_nodes_until_they_are_retired` | it does without them |
| every quorum has the anchors | `two_copies_in_one_zone_are_no_commit`, and the scene of a spare | it has committed |
| the row has both anchors | `a_database_outlives_its_compute_with_a_spare_and_either_zone` | it never serves |
| an anchor ends with the third zone | `no_log_node_is_in_every_quorum_once_a_zone_is_retired` | it waits for its anchor |
| a restarted node drops what was given up | `a_restarted_node_drops_a_segment_that_its_take_over_has_given_up` | it keeps the segment |
| a segment in one zone is short | `a_closed_segment_in_one_zone_is_copied_to_another` | its comparison fails |
| a fence ends a generation | `a_forgotten_stops_numbers_never_stand_for_another_position` | the copy is torn |
| an end waits for the log nodes' notes | the same | nobody has witnessed the end |
| lulls | all four passing scenes of `busy_pulls` | the pull goes on |
| unsynced bytes count as lacking | `a_warmed_database_is_on_a_slow_disk_when_the_call_returns` | its comparison fails |
| an answer waits for a third disk | `commits_that_two_old_disks_lose_in_a_power_cut_right_after_them_are_reported` | commits are lost with no report, on its fourth seed |
| a replaced page server takes no turn | `a_page_server_that_was_replaced_under_its_name_uploads_nothing` | it uploads |
| a copy reads in its team's turn | `a_warming_gets_its_share_beside_cold_reads` | **It passed** |

That last scene now has random reads of 30 databases, in place of scans of 12. The warming takes about 45 s, and without the fix it hasn't ended after 90. Even with the fix it gets only about 6% of the link, which nobody has explained.

## Changed since, and not yet checked by anyone else

- The fault run's stream now reads its temporary table before it closes, since one that nothing can use is refused. The table is still left behind.
- `a_checkpoint_that_keeps_meeting_a_damaged_block_…` allows for the damaged pack's saved remnants.
- `random_pushes.py` excuses the known refusals beside two kinds of trigger, and doesn't pull while a parent's upsert is unpushed.
- A commit's [budget of instructions](third-witness.md#the-budget-of-instructions) rose by 2.6%.
- Four assertions in `failed_requests/serverless.rs` ignore the counts in a URL.
- One seed of a scene of hung reads is now [expected to fail](bug-hung-reads-stop-uploads.md).
