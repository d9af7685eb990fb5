# `follow` left databases out after a change of token

An independent tester found it. With a token that reached more than the last, it ended with status 0 and never copied the sleeping databases that were new to it.

**Cause.** The team's cursor passes over what its token doesn't reach, and didn't record that reach.

**Fix.** The cursor has a digest of the team, the group, the prefix and whether the admin asks. Any other gets `START_AFRESH`, after which `follow` reads each database again and writes `x` for those that it no longer finds. A gateway of 0.4.0 can't parse the digest, so it is added only from version 10 on. A cursor without one takes its next caller's.

**Test.** `the_files_have_what_the_latest_token_reaches`.
