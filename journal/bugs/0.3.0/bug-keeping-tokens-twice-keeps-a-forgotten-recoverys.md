# Keeping tokens twice kept those of a forgotten recovery

An independent tester saw it once. A token was made after a recovery's `--keep-tokens`. A second recovery from the same copy kept tokens too, and that token worked, even if it had been revoked in between.

**Cause.** A token [named its recovery](bug-slow-clock-keeps-a-forgotten-recoverys-tokens.md) only if its epoch came from that. `--keep-tokens` brings the earlier epoch back, so later tokens named none.

**Fix.** A new token names the latest recovery, whatever its epoch.

**Cost.** After any rebuild, every new token is 14 characters longer, and takes one more read of the catalog to make. A cluster that has had none pays nothing.

**Test.** The scene `misled_rebuilds::a_token_that_was_made_after_a_forgotten_recovery_had_kept_the_old_ones_is_not_kept`.
