# Too many streams closed their whole socket

An independent test of the real clients found it. 1,100 transactions at once all failed.

**Cause.** The 1,025th stream counted as a violation.

**Fix.** It is refused as `OVERLOADED`, and so are its requests, until the client closes it.

**Test.** `gateway::transactions::a_crowded_socket_goes_on_serving_its_transactions`.
