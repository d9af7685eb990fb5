# A Python program that followed changes under asyncio never exited

An independent tester found it. It still ran 30 s after Ctrl-C.

**Cause.** Python joins an executor's threads as it exits, and the follower's ends only at the next commit.

**Fix.** Feeds and connections wait in daemon threads.

**Test.** `test_a_follower_does_not_hold_up_the_exit`.
