# A push beside a slow pull ran twice

An independent tester pushed while a pull was on its way. The next push undid another client's later write.

**Cause.** The pulled pages lacked the mark, so the client recorded its changes again.

**Fix.** The primary skips them if no pull has been given that commit. Otherwise no server can tell, and `that_is_skipped_after_another_copy_has_pulled_too` is expected to fail. See [the design](pushes.md).

**Cost.** A digest of each push, in memory.

**Test.** `what_a_slow_pull_made_the_copy_record_again_is_skipped`.
