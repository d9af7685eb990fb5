# A POSIX class stored other text than in sqlean

An independent tester found it. `regexp_replace('José!', '[^[:alpha:]]', '')` gave `Jos`, where sqlean gives `José`.

**Cause.** Such a class has only ASCII in Rust, and all of Unicode in sqlean. The comparison of the dialects let it pass.

**Fix.** The call fails on a text that isn't ASCII. Each class was run on sqlean 3.55.0 over the basic plane: only `ascii` and `xdigit` have nothing beyond ASCII. That run showed three more differences, which are refused too: a space or `#` in a class under `(?x)`, a class of one case under `(?i)`, and `\b{start}`.

**Cost.** Such a pattern needs another spelling, which the message names. Stored calls keep their meaning.

**Test.** The engine's `extras::a_pattern_gives_sqleans_result_or_an_error`.
