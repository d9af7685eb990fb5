# Translated requests filled the gateway

Found by an independent test of teams and limits. Twelve batches of 150 bytes that named a stored text of control characters grew
the gateway by 3 GB.

**Cause.** Only a request's raw bytes were charged, and not the JSON that it is sent on as.

**Fix.** The JSON's length is measured and charged before it is written, for as long as it lives. The parsed request is charged
before it is parsed.

**Cost.** A translated request is serialized twice, and a large one counts about three times against its team's share.

**Test.** `isolation::gateway_shares::a_translated_request_counts_for_its_json`.
