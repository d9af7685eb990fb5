# A used baton ran without a limit

Found by an independent test of teams and limits. The baton of an ended transaction, with 30,000 requests that named a stored
script, kept a core busy for good.

**Cause.** To decide what to tell it, the compute listed every statement's kind, splitting the stored text anew for each request.

**Fix.** That check, rewritten along with the rules for streams, now reads each stored text once.

**Cost.** None.

**Test.** `isolation::stopping::a_used_baton_has_its_stored_scripts_read_once`.
