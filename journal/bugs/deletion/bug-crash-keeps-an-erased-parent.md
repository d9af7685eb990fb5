# A restart kept an erased parent in the store for ever

An independent test of storage restarted a page server just after a branch had stopped using its erased parent. The parent's objects stayed, and no visit was due.

**Cause.** The loan was given back by a detached task, after the grace time, while the head's due time had been cleared.

**Fix.** A visit that finds more borrowed than used starts that task, and keeps the head due. Only a visit that finds the loan returned clears it. Waiting within the visit would have held up suspends for the grace time. A new branch's loans are [recorded with its row](../storage/bug-branch-of-a-dead-gateway-holds-all-of-its-parent.md).

**Cost.** One more visit for a branch that gives something back.

**Test.** `an_erased_parent_goes_though_its_branchs_page_server_restarts_after_the_last_expiry`.
