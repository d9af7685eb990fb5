# Writes that had timed out kept the lock behind HAProxy (open in part)

An independent test of the real clients behind balancers found it. One `@tursodatabase/serverless` client with a time-out of 3 s ran a transaction at a time, and another program held the write lock for 4 s, once.
From then on, none of its transactions committed, and a bystander's write took 29 s. Nothing was lost.

**Cause.** Without `option abortonclose`, HAProxy hides a client's hang-up. The write that had timed out stayed in line, got the lock, and kept it for the 10 s that an idle holder may.
The client had dropped its baton, so its `ROLLBACK` ended nothing. Each time-out added such a holder, faster than they left.

**Fix.** The mark in the URL names the transaction's stream, and that client's first request without a baton gives the stream up. The same run then failed one transaction, and committed 163.

**Cost.** The `base_url` differs for each transaction.

**Open.** There is no mark if the gateway doesn't know its URL, or if it is `BEGIN IMMEDIATE` that times out. That one still commits nothing. The client sends nothing after it, just like one that has got its answer and pauses.
A shorter limit for holders that had to wait would abort that one too, and wasn't tried. The manual asks for `option abortonclose`, with which writes recover at once.

**Tests.** `failed_requests::serverless::the_rollback_of_a_lost_transaction_frees_its_lock_and_spares_another_clients`.
`serverless_losses::a_begin_whose_answer_was_lost_frees_its_lock_when_its_client_comes_back` is expected to fail.
