# A query on each database fills a gateway's memory

Open: one cause is mended, and the peak is hardly lower. Found by an independent tester.

**How it shows.** One query meets 100 small answers, and then 100 of 400,000 short rows each. The gateway grows from 90 MB to over 1,200, though a team's share is 256 MiB.

**Cause.** An answer was charged for its JSON alone. Parsed, a row of one digit takes five times that. The query widens by the answers so far, so the large ones were parsed together. Answers in protobuf and in the first two protocols had the same gap.

**The attempt, which stays.** Parsing has a budget of its own, by an estimate from the answer's length and brackets, until the answer has been written out again. An answer waits for it, since refusing could lose the result of a commit. No holder waits for a client.
A query's answers that found no room for their JSON are fetched again one at a time.

Charging the parsed rows to the team's share was the other choice. An answer of 50 MiB would then never fit, where the manual allows 128.

**Cost.** A team's very large answers are translated one at a time on a gateway. One of 128 MiB in short rows still takes several times that by itself.

**Still open.** The same query then took the gateway to 1,167 and 1,076 MB. With the allocator told to return freed memory at once it reached 750 MB, though that run was stopped unfinished after 45 s.
So by our reading the rest is memory that each parsing thread has freed, and that others can't yet reuse. The next thing to try is writing each row out as it is parsed.

**Tests.** The gateway's `a_teams_answers_of_many_rows_are_parsed_in_turn_but_not_sent_in_turn`.
