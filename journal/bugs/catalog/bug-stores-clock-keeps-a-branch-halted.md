# A store whose clock was behind kept a branch halted

An independent tester found it before any release had it. The store's `Date` was an hour behind, and a gateway died in the reset of an awake branch. The branch still answered 503 after 41 s. With a right `Date` it was back after 4 s.

**Cause.** The store's clock has a veto on a row's deadlines, and the end of a reset's halt was one of them.

**Fix.** The veto covers only the deadlines that lead to an erasure.

**Left.** One op ends all that is due on a row. So a halt still waits for the store's clock if the branch's expiry, or one of its pins, is overdue too.

**Cost.** None.

**Test.** The scene `clock_jumps::a_store_that_is_behind_keeps_no_branch_halted_after_its_resets_gateway_has_died`, which failed without the fix.
