# One blocked tenant stopped `follow --once` for all

An independent tester found it. Each run failed at that database, and kept nothing of the others.

**Cause.** A lasting failure ended the run before the round's lines were saved. A row that was too large did that without `--once` too.

**Fix.** Any refusal of one listed database sets it aside for this run. The run saves the rest, and then fails with the names. In the same change, `follow NAME` writes `x` at its database's deletion, an unknown group is refused, an unknown table is named, and the state's files begin with `_`, so that pandas can read the folder.

**Test.** `a_blocked_database_is_named_and_costs_the_others_nothing` and its neighbours.
