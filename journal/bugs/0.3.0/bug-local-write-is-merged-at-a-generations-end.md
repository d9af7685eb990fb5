# A local write was merged at every 64th commit

An independent tester ran `VACUUM` in an embedded replica at position 64. Later pulls succeeded, and the file was malformed.

**Cause.** The copy rested at its generation's end, so its next pull began with a checkpoint, and no frame conflicted.

**Fix.** A copy at the end is sent on to the next generation at once.

**Cost.** That checkpoint comes one pull sooner.

**Test.** `a_local_write_fails_the_next_sync_even_at_a_generations_end`.
