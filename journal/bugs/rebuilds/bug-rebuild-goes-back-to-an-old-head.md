# A rebuild went back to an old head

An independent test of the operator's tools found it.

**It showed** as a parent without its last 10 uploaded commits, and not in the report.

**Cause.** The rebuild refused every head that dropped what a branch's pin in the backup held. The branch had given that pin up, in a gap of the backup. Refused
heads weren't reported either.

**Fix.** A branch gives up a pin only once the backup has a head of it that needs none, so the pins prove something only where there is no gap. After one they
refuse no head, branches take their latest head, and what they borrow is checked. Every head's position counts in the report, chosen or not.

**Cost.** After a gap, a branch may keep less history than it could have.

**Test.** `catalog_recovery::heads::a_pin_that_may_have_gone_in_a_gap_of_the_backup_costs_no_commit`,
`catalog_recovery::heads::the_commits_of_a_head_that_is_passed_over_are_reported`.
