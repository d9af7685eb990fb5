# A shape of a wide table never loaded

An independent tester found it. The client retried without end, behind nginx from 100 columns and in Node.js from 450.

**Cause.** `electric-schema` named every column, and passed their limits on headers.

**Fix.** A schema of over 2 KiB leaves out the columns of text, which the client passes on anyway. A smaller one keeps them, for a program's own parser of `text`. One that still has over 14 KiB gets 400. The manual has nginx's settings for the sizes between.

**Test.** `wideTable` in `clients/electric/live.js`.
