# A writer commits above a hole

Found by an independent tester.

**How it showed.** A closed segment's holders were wiped or silent. The database woke and took commits for as long as one stayed silent, and `accept-loss` then dropped them all.

**Cause.** A writer trusted the row until a page server had proved a hole, and one silent node holds that proof up for ever. A roll-over audited its segment only if a holder had restarted.

**Fix.** A writer appends only while it has seen every earlier position uploaded, or on a node that runs: `survey.rs`. Reads and suspends don't wait, since `accept-loss` needs a row with no owner.
A roll-over with records under way also audits its old segment, unless a holder has just answered its `Open`.

This only delays, and sealing a closed segment changes nothing. A node may have trimmed what it no longer shows. So a writer that has passed stops only for a row that it read after losing sight, and commits go on while the catalog is away.

**Cost.** Three small messages for each closed segment that isn't uploaded, beside the `Open`. The last copy can still die just after a look, and commits are taken until the writer hears of that.

**Test.** `a_writer_over_a_hole_commits_nothing_and_is_stopped` and `a_writer_waits_while_the_last_holder_of_a_closed_segment_is_dead`. The first replaces a scene that required such a commit.
