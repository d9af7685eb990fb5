# A screen loaded again every second under fresh tokens

An independent tester found it. Its header was a function that signed a token for each request.

**Cause.** Such a token counts as issued at the end of its second, and a cursor vouched only for the token that took the snapshot. So a commit during a wait was older than the waiting token.

**Fix.** A cursor vouches for the last token that caught up, since the tip was found after that token was shown. That needs no clock, unlike dating the token by its request's arrival.

**What is left.** A commit between one answer and the next token really is older than that token, so the screen loads again. Sending it would break the promise that a token gets no earlier changes.

**Test.** `freshTokens` in `clients/electric/live.js`.
