# A partial copy hung after the history window

An independent tester kept a partial copy pulling for longer than the window, and its next fetch was refused.

**Cause.** The client fetches at its first revision for ever. The gateway assumed that a pull moves it.

**Fix.** The revision carries that position. Half a window after it was last current, or under a new secret, the next pull gets every page.

**Cost.** A partial copy becomes whole then. A whole download in chunks looks partial, and gets every page once more.

**Test.** `a_partial_copy_gets_every_page_once_before_its_first_position_expires`.
