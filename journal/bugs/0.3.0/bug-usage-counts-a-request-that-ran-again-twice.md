# Usage counted a request twice that Tidewell ran again

An independent tester found it. A batch of 1,000 rows gave way to another writer, or met a suspend, and was billed for 2,000. After the suspend it also counted as two requests and an error.

**Cause.** Rows were counted after each statement, and requests as they arrived, before anything knew whether that run would answer.

**Fix.** A session gathers the counts of a request's last run. The compute adds them to the usage, unless it gives the gateway a reason to send the request again.
A copy of a request that went unanswered counts for nothing, since the first may have counted. A request whose client hangs up still counts.

**Cost.** A long request's rows appear at its end. A restore no longer counts as a request.

**Tests.** The engine's `giving_way::only_the_run_that_answers_counts_as_usage`, and `gateway::usage::a_request_that_a_suspend_sends_round_again_counts_once`.
