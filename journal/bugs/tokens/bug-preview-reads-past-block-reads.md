# A token for previews read a parent that had `block_reads`

An independent tester found it. A branch, a copy and a reset each brought it the parent's rows. A blocked team could also branch a database that had never been written.

**Cause.** Pulls, exports and branches each had a check of their own, and that of branches knew only of the block that the catalog enforces.

**Fix.** `Reading::require` is the one check for all of them. It does no I/O, and a branch is checked as the token that reads the parent. SQL is still checked by its compute.

**Cost.** A branch of a team's idle database that has never been written asks the catalog once more.

**Test.** `gateway::preview_tokens::a_token_for_previews_reads_no_parent_that_has_block_reads`, and `gateway::blocks::a_blocked_team_neither_imports_nor_branches_an_empty_database`.
