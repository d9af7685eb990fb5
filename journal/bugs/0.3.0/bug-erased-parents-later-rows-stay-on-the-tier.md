# An erased parent's later rows stayed on the tier

Found by an independent tester. A resident branch kept rows on its disk that its parent had written after the branch's position.

**Cause.** The branch named its parent's present hot set, and so protected it.

**Fix.** [The same as a copy's](bug-copy-keeps-rows-of-its-erased-source.md). For older branches, `HeadRef::hot_pages` ignores a borrowed hot set from after the head's position.

**Cost.** As there.

**Test.** As there.
