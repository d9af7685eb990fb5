# Many calls in one expression escaped the time limit

Found by an independent test of teams and limits. A sum of 900 calls of `ltrim` ran on after a cancel, a revocation and an
erasure, and was billed 5 ms. So did an FTS5 `NEAR` of 1,000 phrases.

**Cause.** SQLite looks at the clock only where its program jumps. Our own `trim`, `instr`, `replace`, `unhex` and `REGEXP` didn't
look either.

**Fix.** Each of those now looks before any call that is worth it. That also ends the turn, so the time is billed. `NEAR` is not
fixed: FTS5's loop calls nothing of ours. Its module can't be wrapped, since replacing it frees its state, and a tokenizer sees no
`NEAR`. Such a statement does take one of its team's seats for heavy work, so it holds up no other team.

**Cost.** A look at the clock for each `REGEXP` call.

**Test.** `shares::one_expression_of_many_calls_stops_at_the_time_limit`, in the engine's tests.
