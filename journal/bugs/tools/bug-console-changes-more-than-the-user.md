# The console changed more than its user had

An independent tester found it. Saving a budget lifted limits that others had set. A stale cell's draft changed the row that had taken its rowid. `50M` was saved as 50. Long figures overlapped, and a blocked team looked like any other.

**Cause.** The forms sent every field, and used the browser's fields for numbers. A draft named only its row's key.

**Fix.** A form sends what was edited, parses it strictly, and asks before a limit that is reached already. A draft also compares the values that were shown. The cell's own value wouldn't do, since two rows often share it.

**Test.** `gateway::console_changes`, in Chromium.
