# `\w` stores other text than in sqlean (open)

An independent tester found it. `regexp_replace('50 m² ½ cup', '\W+', '-')` gives `50-m-cup`, and `50-m²-½-cup` in sqlean.

**Cause.** sqlean's word is `[\p{L}\p{N}_]`. Rust's has marks and joiners, and only decimal digits. Scripts such as `\p{Han}`, and `{1, 2}` with a space, differ too.

No fix has been tried. A call could fail if its text has a character on which the two differ. That would refuse `\w` on most Hindi and Thai.

**Test.** The expected failure `extras::a_word_class_gives_sqleans_result_or_an_error`.
