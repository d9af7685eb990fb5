# `\w` stores other text than in sqlean

An independent tester found it. `regexp_replace('50 m² ½ cup', '\W+', '-')` gives `50-m-cup`, and `50-m²-½-cup` in sqlean.

**Cause.** sqlean's word is `[\p{L}\p{N}_]`. Rust's has marks and joiners, and only decimal digits. Scripts such as `\p{Han}`, and `{1, 2}` with a space, differ too.

**Fix.** A call fails if sqlean's answer would differ. To find that answer, each disputed character is swapped for one of the same length, which every class of the pattern treats here as sqlean treats the original. If there is none, the call fails too.

| option | why not |
| --- | --- |
| take sqlean's meaning | stored indexes and generated columns have Rust's, so a query would silently miss their rows |
| refuse any text with a disputed character | one emoji with a variation selector would stop a search for `\bword\b` |

Against sqlean.py, 440 of 1,200 random calls on such characters gave another text before, and none does now. 466 are refused.

**Cost.** Such a text is searched twice. A pattern that names a mark itself, beside `\w` or `\b`, is refused on a text with that mark. Characters that are newer than sqlean's Unicode 15 aren't compared.

**Test.** `extras::a_word_class_gives_sqleans_result_or_an_error`.
