# The checker took a documented error for a breach

Found by the fault run with seed 20270107 at 73f3dc6, as `Errors` in episode 20.

**How it showed.** A replica's read got `SQLITE_INTERRUPT` while the load itself was suspending the database.

**Cause.** The checker was wrong. [The manual](../../../docs/sql.md#limits) says that a suspend fails a statement which has used over half a second of CPU, and the checker knew no case of that error.

**Fix.** It allows the error only if a suspend or an evict of the same database overlaps the request, and the request lasted over half a second; or if a cancel of one of that database's statements overlaps it.
An interrupted write must still never show.

**Cost.** The record has no CPU times, so a request that only waited for half a second is excused too.

**Test.** `a_statement_is_interrupted_only_by_a_cancel_or_by_a_suspend_once_it_has_run_long`, among the checker's own. It requires a breach for a short request, for a suspend that had ended, for another database's, and for none.
