# `follow --once` ended before it had caught up

An independent tester found it. After a kill in a pass over more than 1,000 databases, the next run lacked all that had changed behind the pass.

**Cause.** The answer that ended a pass had `more: false`, though the bulletin and the deletions since the pass began were unread.

**Fix.** An answer of a pass that an earlier call began always has `more`.

**Cost.** One more call for each long pass.

**Test.** `a_change_behind_a_pass_that_is_under_way_comes_with_the_next`, which had required the wrong answer.
