# A token outlived its maker after a rotation

**Found by** an independent tester. After `end-old-tokens`, a token that an ended one had made since `use` still worked. So the four steps didn't end a leak.

**Cause.** Every new token was signed with the newest secret, whichever had opened its maker's.

**Fix.** Whatever a token makes rests on the same secret as that token. An admin's token goes with the secret that was drawn with it. Only a `Secret` can issue a token, and a route gets one only from its caller's token.

**Cost.** What is made with an old token during a rotation ends at `end-old-tokens`. The token's format is unchanged.

**Test.** `isolation::rotations::what_an_old_token_makes_during_a_rotation_ends_with_it`.
