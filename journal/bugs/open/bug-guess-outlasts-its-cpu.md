# One call of a function takes a guess past its CPU

An independent tester found it. A guessed `UPDATE` fired a trigger with one long `ltrim()`, which took 0.9 to 1.5 s at each wake, where a guess has 250 ms. No meter counted that.
A guessed `SELECT` with the same call took 1.2 to 1.7 s before writes were guessed.

**Cause.** SQLite can be interrupted only between its steps, and a call of a function is one step.

**Fix to try.** Give guesses a low limit on the length of values, and drop from the playbook a statement whose guess has overrun.

**Test.** None, since only time shows it.
