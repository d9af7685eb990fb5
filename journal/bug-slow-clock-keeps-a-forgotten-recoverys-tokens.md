# A recovery whose clock is behind keeps a forgotten one's tokens (open)

[The journal](bug-revoked-token-returns-with-an-older-copy.md) had it first.

**It shows** when no surviving disk knows of an earlier recovery, and the cluster's clock is behind what it read then. That recovery's tokens have higher epochs, and so still work.

**Cause.** A token is refused only if its epoch is lower. With no shared state and no clock, no rule can make the later of two recoveries draw the higher number.

**Designs.** None was built.

| design | verdict |
| --- | --- |
| add a margin to the clock | the forgotten recovery added it too |
| refuse an epoch that the catalog has never reached | enough revocations of any one database reach it, and the token works again |
| demand equal epochs | it ends the tokens made during a hold, and a later revocation can hit the number |
| a random id of the recovery in each token, and the known ids on every gateway's disk | sound. It changes the token's format, and a gateway with a new folder could check no token while the catalog is away |

Until then, new credentials end such tokens.

**Test.** The scene `misled_rebuilds::a_recovery_refuses_the_tokens_of_a_forgotten_one_whose_clock_was_ahead` is expected to fail.
