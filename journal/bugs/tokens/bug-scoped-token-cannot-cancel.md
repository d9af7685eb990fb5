# A token for a prefix couldn't cancel its own database's statement

An independent tester found it. It got 403 for that, and for `usage --database`.

**Cause.** Both calls asked for a token of the whole team.

**Fix.** They take any token that manages, and the look-up keeps to its reach.

**Test.** `gateway::preview_tokens::a_narrow_token_cancels_and_meters_only_its_own_databases`.
