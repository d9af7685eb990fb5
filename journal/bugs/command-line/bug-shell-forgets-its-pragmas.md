# The shell forgot its PRAGMAs

Found by an independent test of the command line and outside reports. After `PRAGMA foreign_keys = OFF` and a Ctrl-C or a lost answer, a DELETE cascaded to 100 of 100 rows.

**Cause.** The shell dropped its baton, the only place where PRAGMAs live.

**Fix.** It never drops the baton. A broken transaction is ended by a real `ROLLBACK` on it, which keeps the PRAGMAs set inside. If temporary objects are lost, the server refuses every statement. Each request now ends in one of two probes, so an answer that is cut short is refused too.

**Cost.** One more `SELECT 1` on the server for each statement outside a transaction.

**Test.** `pragmas_outlive_an_unanswered_statement`, `a_lost_temporary_table_never_gives_way_to_a_real_one`, `an_answer_that_stops_anywhere_before_its_end_is_refused`.
