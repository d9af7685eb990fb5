# A new token read deleted rows through a partial copy

An independent tester opened an old partial copy with a new token, and fetched rows that were deleted before its issue.

**Cause.** A revision is signed for the cluster, and not for a token.

**Fix.** A page of a position from before the token is sent only if it is the same at the first position that the token may read. Leaving the others out would damage a first download in chunks, so the fetch is refused.

**Cost.** Such a fetch searches the history, and reads each page twice. The client's query waits for ever after a refusal.

**Test.** `a_new_token_gets_only_the_unchanged_pages_of_an_old_revision`.
