# `regexp_replace` stored other text than sqlean's

An independent tester found it. `\n` in a replacement was stored as typed, `\<` was the edge of a word, and `$` missed the place before a last line feed.

**Cause.** sqlean's patterns are PCRE's, and were read in Rust's dialect.

**Fix.** A call fails where the two differ. Taking sqlean's meaning would silently change the results of programs that follow the manual. Refusing every `$` on a text that ends in a line feed would refuse the common `\s+$`, so a second program with a marked `$` finds out whether it matters. An index, a check or a generated column keeps its meaning, or its row could no longer be deleted. A patch tells such calls from others.

**Cost.** Such calls now fail. A pattern with such an anchor searches a text that ends in a line feed twice.

**Test.** `extras::a_pattern_gives_sqleans_result_or_an_error` and `a_stored_call_keeps_the_meaning_of_its_pattern`, in the engine's tests.
