# A query on each database filled a gateway's memory

Found by an independent tester.

**How it showed.** One query met 100 small answers, and then 100 of 400,000 short rows each. The gateway grew from 90 MB to over 1,100, though a team's share is 256 MiB. Each compute reached 2,300 MB.

**Cause.** The query widens by the answers so far, so the large ones came together. Each was built whole, sent whole and parsed whole, and was charged for its JSON alone.
Parsed, a row of one digit takes five times that. Answers in protobuf and in the first two protocols had the same gap.

**The first attempt, which stays.** Parsing has a budget of its own, by an estimate from the answer's length and brackets, until the answer has been written out again. An answer waits for it, since refusing could lose the result of a commit. No holder waits for a client.
A query's answers that found no room are fetched again one at a time. Charging the parsed rows to the team's share was the other choice, but an answer of 50 MiB would then never fit.

The same query still took the gateway to 1,167 and 1,076 MB, or 735 with the allocator told to return freed memory at once.

**Fix.** The query reads each database through a cursor, and writes each row out as it arrives. Only the finished line is held, and it is charged. The same run now peaks at 402 MB on the gateway, and 218 on a compute.
`query_only` takes the place of `BEGIN READONLY`, so no transaction is left to close.

**Cost.** A team's very large answers in other protocols are translated one at a time on a gateway. One of 128 MiB in short rows still takes several times that by itself.

**Tests.** `isolation::answers::a_query_on_each_database_holds_little_more_than_its_lines`, in which the gateway grew by 768 MiB without the fix. The gateway's `a_teams_answers_of_many_rows_are_parsed_in_turn_but_not_sent_in_turn`.
