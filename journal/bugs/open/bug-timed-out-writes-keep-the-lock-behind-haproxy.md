# Writes that had timed out kept the lock behind HAProxy (open in part)

An independent test of the real clients behind balancers found it. One `@tursodatabase/serverless` client with a time-out of 3 s ran a transaction at a time, and another program held the write lock for 4 s, once.
From then on, none of its transactions committed, and a bystander's write took 29 s. Nothing was lost.

**Cause.** Without `option abortonclose`, HAProxy hides a client's hang-up. The write that had timed out stayed in line, got the lock, and kept it for the 10 s that an idle holder may.
The client had dropped its baton, so its `ROLLBACK` ended nothing. Each time-out added such a holder, faster than they left.

**Fix.** The mark in the URL names the transaction's stream, and that client's first request without a baton gives the stream up. The same run then failed one transaction, and committed 163.

**Cost.** The `base_url` differs for each transaction.

**A second fix.** A `BEGIN IMMEDIATE` that times out has no mark yet. But HAProxy notices a hang-up once it has something to pass on. So while such a `BEGIN` waits, the gateway sends spaces every 100 ms, before the answer's JSON.
The real driver then ran transactions for 15 s through HAProxy with no option, while another program held the lock for the first 4.5 s.

| its time-out | without the spaces | with them |
| --- | --- | --- |
| 3 s | 5 timed out, none committed | 1 timed out, 189 committed |
| 0.7 s | 22 timed out, none committed | 6 timed out, 110 committed |

`102 Processing` worked as well against a stand-in server, but [nginx has taken an interim answer for the final one](../clients/bug-probe-hangs-python-behind-nginx.md). A shorter limit for holders that had to wait would abort a program that pauses.

**Its cost.** Such an answer has no `Tidewell-Position`, and tells of a failure under status 200. Its time-out is still a `TimeoutError`, but has the runtime's `code` in place of `TIMEOUT`.

**Open.** There is no mark if the gateway doesn't know its URL. A client that leaves within a probe of getting the lock, or whose answer is lost beyond the proxy, keeps the lock for 10 s, once. It [sends just what one that pauses does](../../decisions/clients/twin-programs.md#shorter-pairs).
Only the JavaScript driver's transactions and `exec` get the spaces, which would keep Python's time-out from ever firing.

**Tests.** `failed_requests::serverless::the_rollback_of_a_lost_transaction_frees_its_lock_and_spares_another_clients` and `serverless_losses::a_waiting_begin_sends_spaces_so_that_a_proxy_finds_out_if_its_client_has_gone`.
`serverless_losses::a_begin_whose_answer_was_lost_frees_its_lock_when_its_client_comes_back` is expected to fail.
