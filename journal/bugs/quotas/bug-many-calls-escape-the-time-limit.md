# Many calls in one expression escaped the time limit

Found by an independent test of teams and limits. A sum of 900 calls of `ltrim` ran on after a cancel, a revocation and an
erasure, and was billed 5 ms. So did an FTS5 `NEAR` of 1,000 phrases.

**Cause.** SQLite looks at the clock only where its program jumps. Our own `trim`, `instr`, `replace`, `unhex` and `REGEXP` didn't
look either, and the loop of `NEAR` calls nothing of ours.

**Fix.** Each of those functions now looks before any call that is worth it. That also ends the turn, so the time is billed. A
`NEAR` group is limited to 32 phrases, in a wrapper around FTS5's `xFilter`. A look at the SQL would miss a computed query, and a
tokenizer sees no `NEAR`. 20,000 calls of SQLite's own `length` on a large
text were tried too, and do stop at the limit, probably because each copies its argument.

**Cost.** A look at the clock for each `REGEXP` call. The wrapper relies on how FTS5 frees its state, so it needs a review with
each new SQLite.

**Test.** `one_expression_of_many_calls_stops_at_the_time_limit` and `a_near_group_has_at_most_32_phrases_however_it_is_written`,
in the engine's `shares` tests.
