# Tests that an independent reader checked

Someone who wrote none of this code read each changed test, and ran some tests with their fix taken out. [The promises](../decisions/operations/promises-that-changed.md#conditions-added-since-7bae59b3) were checked too.

## Changed tests

| change | verdict |
| --- | --- |
| `a_hiccup_leaves_no_zone_out_of_a_segment` waits 2 s first | Sound, and it still fails without its fix. The wait left out a wake from before a third zone is known, so `a_database_that_woke_before_a_third_zone_was_known_moves_into_it` was added |
| `every_client_survives_a_new_id…` retries its reset | As strict. Only the fault is retried, after 503 or `OUTCOME_UNKNOWN`. It must succeed, and no check of a client changed |
| `every_stored_cluster_opens` accepts each rebuild | The hold is [right](../bugs/0.3.0/bug-old-log-disks-prove-an-old-backup.md), but the test had stopped checking it. It now requires both holds |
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

**The script for moved log disks** still fails, and is wrong. It waits for a node of the new name, and [a folder now keeps its own](../bugs/0.3.0/bug-renamed-hosts-lose-their-log-disks.md). When it waits for the old name, and lifts the drain, all ten commits survive.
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

## Changes after ac35dbfa

A second reader checked these, up to d2c3f702.

| change | verdict |
| --- | --- |
| the fault run's stream reads its temporary table | As strict. The table is still left behind, and later streams still look for it |
| `a_checkpoint_that_keeps_meeting_a_damaged_block_…` allows for remnants | As strict. It allows only the bytes that are under that pack's `.saved/`, up to the pack's size |
| four assertions in `failed_requests/serverless.rs` ignore a URL's counts | As strict. A mark comes before them, and a spare with settings has another prefix |
| `random_pushes.py` excuses refusals beside two kinds of trigger | **Weaker:** it excused any refusal in such a schema. Now the push must hold an upsert of a task, or a write of a list from an earlier second |
| it doesn't pull while a parent's upsert is unpushed | **Weaker:** such a push was never made. It pulls again, and only "has children" is excused |
| two tests of triggers became expected failures | Right for their refusals. But one's second half, which no longer runs, shows [wrong rows](../bugs/clients/bug-pushed-upsert-fires-a-trigger-for-untried-values.md). That has its own expected failure now |
| `a_table_that_only_shares_columns_…` was deleted with its fix | **Weaker:** its refusals still held, and nothing tested the loss for which the fix was undone. `children_that_were_saved_without_some_columns_stop_a_rebuild` has both |
| `a_warming_gets_its_share_beside_cold_reads` | It fails without its fix. But its bound rose from 12 times the warming's size to over 30, so the old scene is back beside it |
| `a_later_push_reaches_a_child_…` expects a deletion's refusal | Sound, and it fails without the refusal. Its update is still checked |
| a replica's file is imported as `closed` | As strict: the same bytes must still take writes |
| Django's two tests moved | The same programs and assertions |
| the promise of zones begins after 15 s | Stronger than 7bae59b3's, and true with no fault. But it is [false](../bugs/log/bug-third-zone-binds-no-awake-database.md) if the new zone or the catalog fails meanwhile |

Of 900 seeds of the stricter `random_pushes.py`, only 850 failed, with those wrong rows.

## More tests without their fixes

These fixes' entries didn't say that their tests had been seen to fail. One build of d2c3f702 had a switch for each. Each test passed with all switches off, and **failed** with its own on, but for the two below the table.

| area | taken out, one at a time |
| --- | --- |
| the log | [an arrival's witness](../bugs/catalog/bug-catalog-forgets-a-log-nodes-return.md), [witnesses on other machines](../bugs/open/bug-witness-shares-a-log-nodes-disk.md), [a take-over's wait for a receipt](../bugs/0.3.0/bug-going-on-loses-a-commit.md), [an upload's position in its id](../bugs/0.3.0/bug-forgotten-pin-loses-a-large-commit.md) |
| rebuilds | [rosters](../bugs/0.3.0/bug-rebuild-drops-commits-of-late-log-nodes.md), [departed disks](../bugs/0.3.0/bug-rebuild-hides-commits-of-removed-log-nodes.md), [notes that are handed on](../bugs/0.3.0/bug-replaced-log-disks-take-their-notes-along.md), [a late trim's lineage](../bugs/0.3.0/bug-late-trim-drops-whole-commits.md), [restarted witnesses](../bugs/0.3.0/bug-one-old-and-one-unread-note-prove-a-backup.md), [settled tails](../bugs/0.3.0/bug-doubtful-rebuild-lets-an-aborted-transaction-back.md), [a large first commit's pages](../bugs/0.3.0/bug-large-first-commit-hides-a-branch.md), [a lifted expiry](../bugs/0.3.0/bug-rebuild-applies-a-lifted-expiry.md), [the trash's hold](../bugs/0.3.0/bug-trash-expires-during-a-hold.md), [leave to delete](../bugs/open/bug-retried-deletion-hits-a-restored-bucket.md) |
| lost objects | [a read's suspect, and its word to branches](../bugs/0.3.0/bug-commits-go-on-after-a-read-found-the-loss.md), [the row's suspect](../bugs/0.3.0/bug-known-damage-stops-no-commit.md), [the mark's position](../bugs/0.3.0/bug-commits-go-on-over-a-lost-large-upload.md), [remnants from memory](../bugs/0.3.0/bug-remnants-in-memory-are-not-saved.md), [a head's remnants](../bugs/0.3.0/bug-lost-head-is-not-rescued.md), [a branch's packs](../bugs/0.3.0/bug-branch-of-a-lost-pack.md), and [a copy's packs, inherited damage and a restore's blocks](../bugs/0.3.0/bug-garbled-object-is-saved-in-part.md) |
| pushes | [a forwarded deletion](../bugs/0.3.0/bug-later-push-deletes-a-moved-child.md), [a row that comes back](../bugs/0.3.0/bug-pulled-upsert-deletes-the-children-that-should-follow.md), [a key's two holders](../bugs/0.3.0/bug-push-deletes-children-that-were-moved-first.md), [a late cascade](../bugs/0.3.0/bug-late-cascade-of-a-push-leaves-a-wrong-count.md), [triggers that refuse](../bugs/0.3.0/bug-push-skips-triggers-that-refuse.md), [today's total](../bugs/clients/bug-push-overwrites-a-total-of-today.md), [shifted dates and short reals](../bugs/0.3.0/bug-stale-effects-pass-for-times.md) |
| SQL and clients | [saved children](../bugs/open/bug-saved-children-are-doubled.md), [stored columns and large defaults](../bugs/0.3.0/bug-added-column-changes-other-values.md), [Django's blobs and `executemany`](../bugs/open/bug-django-erases-blobs-over-http.md), [its guard on a socket](../bugs/0.3.0/bug-django-loses-saves-on-a-socket.md), [a serverless rowid](../bugs/open/bug-serverless-forgets-its-rowid.md) |

- `a_catalog_that_forgets_a_restores_pin_is_rebuilt` **passed** without the compute's note, since a gateway now notes a restore's call too. The scene now cuts the gateways from the log nodes and kills them, and fails. `teeth.toml` has it.
- `a_restore_that_needs_a_lost_pack_is_refused` **passed** without the question for each pack, since a restore now reads the blocks that return. It fails with both taken out.

The switches of Django's blobs and its saves on a socket were on together. Most other entries still don't say whether their test was seen to fail.

## The last changes

Each was read by someone who hadn't written it.

| change | verdict |
| --- | --- |
| the fault run's applications beside a paused zone, and its branch of a stopped database | Each excuses only that case |
| a rebuild's drained nodes, its wait for a backup in flight, `small_pages`' proxy, and the scene of hung reads | As strict. The last has lost its allowance for seed 1 |
| a marked row's drained nodes | As strict. It had failed, since the fence now asks nodes that went down before their drain. It now has both cases |
| three tests of pushes, and one of temporary objects | **Weaker,** and since restored |
| a `BEGIN` on a used stream | **Weaker:** nothing tests that such a stream's departure is noted |
| late replicas | Two gaps. A clean one with a small WAL is no longer tested, and `nor_does_it_hide_its_own` doesn't check that the row is kept |

## Changed since, and not yet checked by anyone else

- A commit's [budget of instructions](../decisions/commits/third-witness.md#the-budget-of-instructions) rose by 2.6%.
- One case of the engine's `endings` now makes the real table again, since it had expected a wrong refusal.
- `a_rebuild_waits_for_log_nodes_that_went_down_before_their_drain` moved onto a shared helper.
- `a_head_that_was_given_up_never_replaces_later_commits` failed twice under load, with all of its rows. It damaged only the newest head, and one run in eight had a second new object, by inference an earlier head with the same rows. It now damages all of them, and checks that the rows were given up.

## Five late changes

Each was read by someone who hadn't written it.

| change | verdict |
| --- | --- |
| the count of instructions waits 15 s first, and not 5 | As strict. Both runs wait, and the work and the budgets are the same. Only handshakes have left the difference. A cost that came back with time would still be in it. It was only read |
| `a_missed_leaf…` warms its database | The reason holds, but it was **weaker:** 6 to 12 KB a row had left the count, and the limit had stayed at 16 KiB. It is now 10 |
| a table's far end loses its worth after 33 sessions, and not 3 | **Weaker,** since the model had changed on purpose, and looser than that needed. The far end falls below half of the near end after 3 sessions, below a third after 5, and below an unread index after 22. The test now requires those |
| `bad-disk-caches` has shorter rounds, and checks an export | **Weaker:** each mishap met 16 commits in place of 30, and it now meets 32. An episode that couldn't reach a disk cache also skipped its check, and no longer does. To pay for that, a lab with no volumes leaves out the two mishaps that did nothing there |
| [why the leader's changes are safe](../decisions/catalog/a-leader-that-keeps-up.md#the-second-reading) | It had its second reading already |

That episode's first form was run again on real processes, and timed out as before: its check through the compute got no result in two minutes.
With the lab's caches and no other client, the integrity check alone took 18 s and read 523 MB from the disk cache, for a database of 46 MB. So by inference it outlasted the client's 45 s under load. An export has every page that commits have built, so it proves as much of them.
The first run had also logged 49 breaches of `Errors`, and its record is gone. **Their cause is not known.** None came in this run, which made over 26,000 writes, nor in one real run and four simulated ones of the later form.

## Every open bug against its test

The expected failures in Rust and the scripts of `known-issues/` were compared with the known issues and the promises' limits, in both directions.

- Two expected failures had no line, and now have: a large transaction's lost upload, and the trips that following foreign keys saves.
- Half of the line on Turso's moved columns was out of date, since a pull from behind the history window is refused. The other half has a script now.
- Go's driver has no test, since CI can't install a Go module. Nor have the faults that only load or scale shows.

## Tests that changed with the gates for versions 6 and 7

They were read by someone who hadn't written them.

| change | verdict |
| --- | --- |
| two scenes of old replicas are now cluster tests with replicas that are built by hand | They keep both assertions. They no longer cross a live `finalize`, which no cluster of this release can do from version 7 |
| an old signing key is sent to the catalog directly | As strict for what remains. The refusal before the upgrade went with its gate |
| the scene of usage counts bytes sent, and not requests | It tests the one gate that is left. It compares the count before and after a rebuild, where it used to know both numbers |
| a recovery keeps the way back | The behaviour changed on purpose, since version 8 already times its epochs |
| the fault run accepts 0.3.0's 400 for `"evict": "aged"` | Changed by this reader. That release has no such call, and only its own message is accepted |

## Tests changed for hung requests and replaced folders

Someone who hadn't written them read these. None was run without its fix for this.

| change | verdict |
| --- | --- |
| `a_large_commit_whose_upload_hangs…` hangs every request for that database, and not those of one second | As strict. It needs that to reach a refusal, now that an upload gets a second copy. Its message, its 25 s and the neighbour's three commits are unchanged |
| `a_large_commit_gets_a_second_try…` hangs the store for 15 s, and not 1 | As strict. The second copy leaves at 10 s and hangs, and the refusal comes at 20, so the gateway still has to try again. As before, nothing asserts that it did. The case that it had is now `…outlasts_one_hung_upload` |
| `it_serves_tls_with_a_given_certificate…` keeps its files in a folder, and replaces that | Stricter. The first renewal is as it was. Without Landlock, the second passes with no helper |
| `a_compute_whose_folder_is_emptied…` damages a temporary table | Stricter. Its last assertion takes any error, but the damage first requires a nameless file in the new folder that holds the rows |

## A benchmark, two scenes and `go-on`

Someone who hadn't written these read them, and ran none.

| change | verdict |
| --- | --- |
| `cart` gives PostgreSQL and Tidewell the same busy keys | Fair, and fairer than before. The salt only decides which ids are busy, both systems are measured in one process, and each run still draws a new one. So rates from different runs can't be paired. The step from 0.54 to between 0.68 and 0.82 is no gain of the server's, and three draws are few |
| `outlives_a_full_disk` wakes its databases before it fills the disk | As strict for what it asserts: a write must still fail for want of room, and the node must outlive that. It no longer has wakes meet a disk that has just filled. The writes still race the node's sampler, so its comment is truer than "always" |
| `zones_do_not_bind_while…` reads before it writes after the heal | As strict. Both assertions are unchanged, and the write must still succeed. The promises allow a write to be left in doubt at a take-over |
| `go-on` waits for the leader's word on each compute | Sound. It only delays an answer, and gives up no more nodes by itself. It narrows the window without closing it: after 4 s it still answers from an unsettled list, and it doesn't wait until a gone compute's rows have been reviewed. Either can give a 200 too soon, which loses nothing |

Two later changes to the fault run's load were read by someone who hadn't written them. It takes the JavaScript driver's own network error for one, as it did `fetch`'s. And it no longer records 0.3.0's refusal to age a database as a suspend, since nothing was suspended. Neither changes what a promise requires.

## Tests changed for the drivers' transactions

Someone who hadn't written them read these, and ran both forms of the generator.

| change | verdict |
| --- | --- |
| a tester's generator lets the driver refuse a script with `PRAGMA foreign_keys` | The original is wrong: its own description allows that refusal inside a transaction, and it fails 12 of 1,200 programs for it. The only script refused was `OFF; DELETE; ON`. After a block's write, it would cascade. As a block's first statement it wouldn't, but its `ON` would be ignored, which the author's account leaves out. The copy is stricter in dropping three rules, and looser in excusing that refusal outside a transaction too. This reader added `test_a_script_outside_a_block_turns_keys_off_and_on_again` for that |
| a write that starts with `WITH` is stored at once | The behaviour changed on purpose, to that of `sqlite3`. As strict: it asserts the rollback in a block, the row outside one, and the count |
| a program's `BEGIN` after a query raises | The behaviour changed on purpose. As strict, and its later assertions are unchanged |
| the fault run takes "nothing was sent" for unsent | Stricter, since such a write must be absent. It holds for a `COMMIT` because a repeat that can't be sent leaves the first doubt as the error. Read, and not run |

## The serial model's gaps of rowids

Someone who hadn't written it read this, and ran it on seeds 0 to 69.

| change | verdict |
| --- | --- |
| `serial.rs` gives an unreserved insert the rowid above the table's last gap | As strict, and stricter in one way. It still predicts that rowid exactly, and with no gap it is SQLite's. It also asserts that no reserved rowid lies in a gap. No other assertion, seed or statement has changed. Like the engine, the model keeps a gap that `ROLLBACK TO` has undone. No insert of several rows skips one there, so it missed [that bug](../bugs/transactions/bug-skipped-rows-leave-a-gap-that-is-filled.md) |

Seed 19 agrees with SQLite too, but meets no conflict, and so fails the test's last assertion. It does that in a build from before the change as well. CI runs seeds 0 to 9.
## A cursor's owner, and two tests of feeds

Someone who hadn't written these read them, and [tried the product](screens-and-http2-tested.md).

| change | verdict |
| --- | --- |
| `Cursor::owned_if_at` | Sound. It vouches only for a cursor with no unfinished part, at a tip that was found after the token was shown. A snapshot at that tip would give the token the same cursor, so it gains nothing. That holds for an unsigned cursor too, and a rename changes the digest. The former owner's digest stays only until another token catches up |
| `a_change_behind_a_pass…` requires `more` at the end of a pass | Stricter. The same names are required in the same answers, and the answer that leaves a change untold must say so |
| protocol.js's answer that stops short ends between two transactions | Weaker in one point. Its `snapshot-end` proved that the next call hadn't waited, but every current answer has that now. This reader added a check of the offset's digit that forbids the wait. Nothing checks that the gateway heeds it. If it didn't, a screen would be 2 s late |
| `a_read_only_token_follows_just_what_it_reaches…` failed once, and its message was lost | The likely cause is gone, but this is an inference. Before b432a85c a gateway served before it had synced the cluster's version to its disk. The list asked the catalog about version 9, but took version 10 from the gateway. So a slow disk would leave the cursor without its digest, and fail just the check for 410. A gateway learns the version before it answers now |
## Three changes to the catalog's protocol, and a scene's wait

Someone who hadn't written these tried to refute each against the code, and [on real clusters](recoveries-and-renewals-tested.md).

| change | verdict |
| --- | --- |
| [a recovery's options act once](../decisions/catalog/options-that-act-once.md) | Never worse than before, but not harmless. A spent name [acts again on an old copy of the bucket](../bugs/open/bug-left-in-name-acts-again-on-an-old-bucket.md), and loses commits. The argument also omits one addition: a node is given up if a roster shows its disk as retired. That is sound, since a replacement that the roster lists takes the old disk's place first, and is awaited. A name is spent only by a PUT after the catalog serves, so members that are lost before that PUT leave it unspent |
| [a stalled leader refuses heartbeats](../bugs/catalog/bug-hung-catalog-disks-stop-awake-databases.md) | Sound. The leader takes a heartbeat in before it refuses it, and the sender keeps its pace, so nobody is found dead for it. The argument omits that a refusal also withholds the answer's notes and news. A catalog with no majority does so too, and each commit ends the stall. The op of `ShowCommit` changes no key |
| [`RenewAllowances`](../bugs/quotas/bug-spending-a-budget-stalls-the-catalog.md) | Sound. A pass's place changes in the same op as its rows, and a row that joins the list gets the present allowance. A pass can miss the row whose report spent the budget, which then hears with its next report. The new scene `a_new_leader_tells_the_rest_of_a_large_team…` kills the leader after the first of four ops. With a new leader that doesn't go on, it failed at row 128 on both seeds |
| `a_replica_that_is_cut_off_takes_no_token…` waits 100 ms after it kills the members | The test was wrong, and is as strict. Without the wait, seed 1 had the backup's piece 63 land 13 ms after the kill, when the scene had deleted piece 61. The rebuild rightly reported a gap, and so revoked the tokens that the scene expects to be suspended. The wait takes 100 ms of a lease of 10 s, and the replica still answered 3.1 s after the kill. The scene now asserts that it answers just before the rebuild, and passed on 8 seeds |

The new scene first had one more assertion, that a later row had yet to hear when the leader died. That assertion was wrong, since its request could wait for the new leader. It failed so on 22 of 32 seeds, and the other 10 passed the whole scene.

## The check under commits

Someone who hadn't written them read [the argument](../decisions/storage/checking-under-commits.md) and these tests, and [tried the change on a cluster](checked-commits-tested.md).

**The argument holds for leaves and their groups, but the code has more exceptions than its rule.** One [lost a commit](../bugs/storage/bug-upper-page-leaves-the-wake-set-unchecked.md), and is fixed. These are from reading, and none was shown to lose one:

- A hot set's copy of an unchanged upper page can be dropped between a commit and its check.
- A page that changed through a checkpoint has its sheet read only if that was written again.
- If a large transaction or a restore lies among the records, `changed_pages` gives nothing, and the check still counts those commits as covered. That takes earlier damage which stops checkpoints.
- A branch or a copy goes on unchecked after any failure of the page server but `Unavailable`.

| change | verdict |
| --- | --- |
| `Shop::objects` passes over an object that is deleted after its listing | As strict. Any other error still fails, and a scene that garbles a row must still find it |
| `stops_commits_until_it_is_back` waits for the uploaded position | Stricter about uploads. Its second restart always comes after that upload, so only its first meets a pointer that the log alone has |
| `no_copy_is_made_of_a_past_position…` is a plain test | Stricter. It requires the code, tries a branch too, and copies once the pack is back |
| `uploads_get_past_a_large_transaction_whose_own_pack_is_lost` is a plain test | Unchanged but for that |
| `so_do_they_from_an_upload_that_was_put_back…` allows a manifest 1,024 bytes, and not 1 | Undecided. Nothing asserts that the manifest has parts, and this reader didn't run it without its fix |
| `no_commit_is_lost_wherever_and_whenever_a_pack_is_garbled` is new | Weaker than its name. It flips a bit every 1 to 30 kB, so any block that a check reads gives the pack away. It can't show a block that the check leaves out |
| `ten_cold_writers_keep_within_a_twentieth_of_the_budget` is new | Sound for memory, but one commit of 960 passes it, so it would miss a stall |
## Usage reports, migrations of one name, refused uploads and shadow tables

Someone who hadn't written these read them, and [tried some on a cluster](a-gateways-budget-and-namesakes-tested.md).

| change | verdict |
| --- | --- |
| `CountUsed` | Safe. It shares one run and one sequence with `CountSent`, and a gateway repeats an unanswered report as it was built, so one that crosses the end of an upgrade counts once. It is sent only at version 10, and until then rows and CPU are dropped. The catalog forgets a run only after 30 days |
| `StartWithin` | Safe. A repeat is known by its mark while it is the latest, and fails on its round afterwards. The round makes each slot unique, no name has a `/`, and the slot that is pushed out is never the newest. `Start` does to an older table what it did. But a narrow token could [replace the team's record](../bugs/tokens/bug-resume-takes-the-wrong-namesake.md), which this reader has changed |
| a compute deletes its own upload | Safe. The prefix has the position and 48 random bits, so no other try shares it. `queue` fails only if the writer has not taken the record, nothing waits between `queue` and `keep`, and a release build aborts at a panic. A put that lands after the listing is left to the sweep |
| `90-shadow-namesakes` | Sound as far as tried. Of 24 spellings of options, with abbreviations, quotes, repeats and comments, SQLite refused 4, and the other 20 left no real `_content` or `_docsize` writable. FTS4's `matchinfo=fts3` has no `_docsize`, and the patch still guards that name, which errs on the safe side |
| `a_migration_keeps_to_its_tokens_reach…` starts the namesake | The behaviour changed on purpose. It is as strict about what the refusal protected, since the first migration must still be the one resumed. No test has the refusal that remains before the upgrade is final, which was seen by hand |
| `a_scoped_token_makes_no_call…` reads 1,000 entries | As strict. It looks for the same entry |
| `a_large_transaction_that_is_abandoned…` makes listings fail | As strict. It still requires objects before the suspend, and none after the sweep |
| `console-budgets.js` finds text boxes | As strict. Only the controls' role differs |
| the fault run's mirror expects `_rowid_` | Stricter. It tells two rows apart that had one key, and every other key is as it was |

## Tests changed for the one rule of pushes

Someone who hadn't written them read these, and ran the cluster's on 0.4.0. The engine's weren't run without the rule.

| change | verdict |
| --- | --- |
| the controls of three scripts are refusals: a `REPLACE` beside a trigger that skips, a move after a cascade, and a change by rowid beside a trigger that deletes | Sound. Each refusal left the position, the schema and every row as they were |
| the engine's `keys` expect refusals where a child was spared or a cure was stored | Stricter, since each refusal must now keep the position. One check went: that an ordinary client's cascade works after such a push |
| the engine's `triggers` refuse a counter's upsert, a guarded pair and an upsert beside `RAISE(IGNORE)` | The behaviour changed on purpose, and each still compares the rows. The pair's test takes the guard's own error for any of its schemas |
| `a_replayed_upsert_brings_back_no_stale_count` lost its stored half, and `triggers_and_cascades_set_each_other_off…` takes two pushes | They cover less, since the rule refuses what they dropped. The second has the same rows |
| `a_copy_whose_triggers_run_deletes_nothing_twice` replaces two tests | Stricter. It requires the refusal in every generation, with or without a receipt |
| `a_replaced_parent_that_has_children_stores_nothing` | As strict. On 0.4.0 it stops at the refusal's wording, so that failure shows little |
| the tests of namesakes use a self-signed token | As strict. Their assertions are unchanged, and only such a token can still reach a namesake |
| `a_new_node_serves_nothing…` lets a compute serve from a full disk | Changed on purpose. It requires the version that was heard, and its record afterwards. It doesn't call the compute while that waits |
| the other new cluster tests: the admin's token, a new column, a like last column, a skipped insert, HTTP/1.0 and `guarded_pushes.py` | Each fails on 0.4.0 for its own fault, as does the new node's. The generator finds wrong rows at its fourth seed |
| the fault run's pushes use the database's token | As strict. All of 20 pushes in its form were stored under such a token. As before, a run would pass if every push were refused, and now also if no token were issued |

## Testers' own fixes, and tests that the whole check changed

Someone who hadn't written these read them, and ran nothing.

| change | verdict |
| --- | --- |
| what a migration replaces | The condition is deterministic, and only `StartWithin` reaches it. Before version 10, `Start` leaves the same table as in 0.4.0. But `resume` could take a script that had been replaced across the upgrade. The gateway now passes over that |
| `Share::take_last` | Memory stays bounded, and no wake-up is lost. One circular wait is left, which ends in 429 after 20 s: a filter's answer shares a pool with feeds that queue for the whole. Nobody has reproduced it. A pool of its own for filters is the fix to try |
| the lag of pushes | No new wrong row, and no plain insert is refused. A skipped insert's key could come back in another case, which is now refused too |
| a scratch file's buffers come back to their caller | It hides no excess. The fuzzers count the heap by thread, so they had added up every byte that was written |
| `a_repeat_on_a_socket_never_answers…` has two computes | As strict. It killed its only one |
| an export's limit on a schema | The first replacement never reached the export, since a commit or an import now refuses such a schema. A unit test has the old test's steps |
| the test of 0.2.0's batons was removed with their reader | Wrong, since every release is promised to open earlier ones' batons. Both are back |
