# A recovery whose clock was behind kept a forgotten one's tokens

[The journal](bug-revoked-token-returns-with-an-older-copy.md) had it first.

**It showed** when the bucket knew nothing of an earlier recovery, and the cluster's clock was behind what it read then. That recovery's tokens had higher epochs, and so still worked.

**Cause.** A token was refused only if its epoch was lower. With no shared state and no clock, no rule can make the later of two recoveries draw the higher number.

**Fix.** Each recovery that times its epochs draws an id, and the catalog keeps the list. A token whose epoch or serial is from such a recovery names it, and a gateway refuses one whose recovery isn't on the list. Other tokens are as before.

A gateway keeps the list in its folder, with the computes that ran then. No compute outlives a rebuild, so if one of those processes answers, a restarted gateway needs no catalog. One with a new folder loses nothing by waiting, since it knows no compute either.

| rejected | because |
| --- | --- |
| add a margin to the clock | the forgotten recovery added it too |
| refuse an epoch that the catalog has never reached | enough revocations of any one database reach it, and the token works again |
| demand equal epochs | it ends the tokens made during a hold, and a later revocation can hit the number |
| trust the folder until the catalog is heard, and restart if that was wrong | it was built. A token got through just after the recovery, and the restart failed sound requests |

**Cost.** Such a token is 14 characters longer, and takes a second HMAC to check and one more read of the catalog to make. Each gateway reads the list when the fleet changes. One that was down while every compute restarted needs the catalog once, for such tokens. `--keep-tokens` doesn't keep a forgotten recovery's tokens, whatever the clocks say.

**Tests.** The scenes `misled_rebuilds::a_recovery_refuses_the_tokens_of_a_forgotten_one_whose_clock_was_ahead` and `a_token_of_a_known_recovery_outlives_the_next_and_needs_no_catalog`.
