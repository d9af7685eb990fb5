# Pings ended a busy client's socket

An independent tester found it. With a `concurrency` of 100 or more, a burst of `executeMultiple("BEGIN; ...; COMMIT")` ended `@libsql/client`'s WebSocket. Up to 470 of 600 calls were reported as failed, though all had committed. 7bae59b3 didn't have it.

**Cause.** The fix for a lone `BEGIN` sent a ping for each such request. The `ws` package ends a socket that owes 60 pongs.

**Fix.** At most 16 pings are unanswered. Whoever wants one beyond that gets the number of the next, which leaves when a pong makes room. A later ping proves all that an earlier one would.

**Not chosen.** Having each stream wait for room. Pongs can lie behind requests that the gateway won't read until it has answered others, so an answer must never wait for one.

**Cost.** On such a crowded socket, a statement that follows a failed transaction's error at once can be refused as part of that transaction.

**Test.** `gateway::transactions::a_socket_owes_only_a_few_pongs_however_many_streams_wait_for_one`.
