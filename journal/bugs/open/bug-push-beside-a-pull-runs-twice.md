# A push beside a slow pull ran twice

An independent tester pushed while a pull was on its way. The next push undid another client's later write.

**Cause.** The pulled pages lacked the mark, so the client recorded its changes again.

**Fix.** The primary skips them if no pull has been given that commit. Otherwise no server can tell, and `that_is_skipped_after_another_copy_has_pulled_too` is expected to fail. See [the design](../../decisions/clients/pushes.md).

That was checked with `@tursodatabase/sync`. One copy pushed a row beside a held pull. Another pushed a row, wrote an equal one and pulled. Their next pushes had the same changes and mark. Only the second's pull had that commit, and a pull doesn't say whose it is.

**Cost.** A digest of each push, in memory.

**Test.** `what_a_slow_pull_made_the_copy_record_again_is_skipped`.
