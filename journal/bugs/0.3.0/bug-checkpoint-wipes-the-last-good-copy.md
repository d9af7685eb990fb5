# A checkpoint wiped the last good copy of a pack

An independent tester found it. The store garbled a pack, and a client committed to rows of it that the tier had. The checkpoint found the damage, and that commit then gave `DAMAGED` for good.

**Cause.** A checkpoint fetches near blocks as one range. When the store's answer failed a seal, the tier forgot that whole range, with the good blocks that it had had before. No remnants were left to save.

**Fix.** After a bad answer from the store, the tier forgets only what that answer added. It costs a look at the tier's index for each fetch.

**Two failed tests.** A scene that garbled every pack failed with the fix too. One that garbled a single pack passed without it, so neither was kept. The tester's script fails before the fix, and passes after it.

**Test.** The layer reader's `a_bad_answer_of_the_store_costs_the_tier_only_what_it_added`.

**The other half.** A second tester found that the tier also forgot the whole range if it had all of it, and one piece was bad. It now forgets the entries of the piece that the error names. The test is `a_bad_piece_in_the_tier_costs_it_no_other`.
