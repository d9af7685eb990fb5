# A request of many steps filled a node's memory

Found by an independent test of teams and limits. One batch of 2.7 million empty steps grew a compute by 1.2 GB, and a gateway by
522 MiB.

**Cause.** A JSON request was charged for its bytes, after it had been parsed. Each step takes forty times its bytes.

**Fix.** A JSON request's objects and arrays are counted before it is parsed, and over two million are refused. A gateway charges
for them. On a compute, a request with over 1,024 waits unparsed for room in its team's half of `--buffer-mb`.

**Cost.** One more pass over each request. A team's largest batches run one or two at a time on a compute.

**Test.** `isolation::gateway_shares::a_request_of_millions_of_steps_is_refused_unparsed` and
`isolation::compute_shares::a_teams_requests_of_many_steps_wait_for_its_share_unparsed`.
