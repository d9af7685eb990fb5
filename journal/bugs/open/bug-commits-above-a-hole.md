# A writer commits above a hole

Found by an independent tester.

**How it showed.** A closed segment's holders were wiped or silent. The database woke and took commits for as long as one stayed silent, and `accept-loss` then dropped them all.

**Cause.** A writer trusted the row until a page server had proved a hole, and one silent node holds that proof up for ever. A roll-over audited its segment only if a holder had restarted.

**Fix.** A writer appends only while it has seen every earlier position uploaded, or on a node that runs: `survey.rs`. Reads and suspends don't wait, since `accept-loss` needs a row with no owner.
A roll-over with records under way also audits its old segment, unless a holder has just answered its `Open`.

This only delays, and sealing a closed segment changes nothing. A node may have trimmed what it no longer shows. So a writer that has passed stops only for a row that it read after losing sight, and commits go on while the catalog is away.

**Cost.** Three small messages for each closed segment that isn't uploaded, beside the `Open`. The last copy can still die just after a look, and commits are taken until the writer hears of that.

**Test.** `a_writer_over_a_hole_commits_nothing_and_is_stopped` and `a_writer_waits_while_the_last_holder_of_a_closed_segment_is_dead`. The first replaces a scene that required such a commit.

## Why no check closes the rest

Whatever a writer checks, it does so before it answers, and the last copies can go just after the answer. Up to then that history has no fault but one missing copy, so the commit is taken, and the hole then takes it.
`an_accepted_hole_also_takes_a_commit_that_was_answered_before_it_opened` plays that history. A check at each commit would cost a round trip, and only move the moment by as much.
Waiting for each closed segment's upload would close it, but no database could then wake or roll over while the store is down. `a_writer_commits_nothing_above_a_hole_that_it_has_yet_to_hear_of` is expected to fail.
