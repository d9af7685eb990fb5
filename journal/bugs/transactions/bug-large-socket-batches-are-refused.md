# Large WebSocket batches were refused

Found by an independent test of teams and limits. Of eight batches of 9 MB at once, three got `OVERLOADED`. None had before
translated requests were charged for what they take.

**Cause.** The gateway kept each request both parsed and as JSON until its answer came, and rightly charged for both: about five
times its length. It needed the parsed one only to word a failure.

**Fix.** The parsed request is dropped once its JSON is written. A socket keeps an outline of it, and a fifth of the charge stays for
that. Protobuf and version 1 requests go the same way. No limit was raised.

**Cost.** Each WebSocket request is outlined beforehand, which reads the first words of its statements.

**Test.** `isolation::gateway_shares::a_request_that_has_been_sent_on_no_longer_counts_as_parsed`.
