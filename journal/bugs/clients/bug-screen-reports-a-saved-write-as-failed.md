# TanStack DB reported a saved write as failed

An independent tester found it. A write that changed nothing in the shape timed out after 5 s.

**Cause.** A wait ended only for a changed row, and told of no position but the rows'.

**Fix.** Each answer that is up to date has `snapshot-end`, and a wait ends 2 s after any commit.

**Cost.** A quiet screen of a busy database asks every 2 s, and not every 20 s.

**Test.** `unseenWrite` in `clients/electric/live.js`.
