# A partial copy of an analyzed database never opened

An independent tester found that `connect()` hung after `ANALYZE`.

**Cause.** The client loads `sqlite_stat1` before it can fetch pages.

**Fix.** A first answer has that table's pages too.

**Cost.** Those pages.

**Test.** `a_first_answer_has_the_statistics`.
