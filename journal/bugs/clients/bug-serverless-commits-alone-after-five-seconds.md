# The serverless client committed alone after five seconds

An independent test of the real clients found it, with `--public-url`. After a time-out, a program read, worked for 6 s and wrote. Another tried its
statement again after 1, 2 and 4 s. Each committed that write alone.

**Cause.** [The refusals](bug-serverless-commits-half-after-a-network-error.md) lapse after 5 s, and a query started that time.

**Fix.** It starts at the first refusal, so a program is always told to send `ROLLBACK` before anything can commit.

**What is left.** One that ignores those errors for 5 s. It sends [just what a correct program does](../../decisions/clients/twin-programs.md#serverless-after-five-seconds) whose `ROLLBACK` was lost too, and which tries a write of its
own again. Refusing for ever was tried first, and that program never wrote again. The manual now says so.
Refusing for ever only where the transaction was its stream's first would spare most such programs, but not that twin, and wasn't tried.

**Cost.** That correct program's first write fails however late it comes.

**Test.** `failed_requests::lost::a_client_that_forgets_its_baton_is_known_by_its_base_url`.
Beside it, `a_client_that_has_forgotten_its_baton_is_refused_for_as_long_as_it_tries_again` is expected to fail.
