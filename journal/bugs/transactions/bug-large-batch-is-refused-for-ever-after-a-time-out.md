# A large batch was refused for ever after a time-out

An independent test of [the fix that starts the mark's time at the first refusal](../clients/bug-serverless-commits-alone-after-five-seconds.md) found it. After a time-out in a
transaction, a batch of `@tursodatabase/serverless` that read 8 MB and then wrote got `OUTCOME_UNKNOWN` on every try.

**Cause.** The gateway looked for the refusal in the answer's first part, and a batch's errors follow all its rows. So the time never started.

**Fix.** A pipeline's answer that has more parts starts it too.

**Cost.** So does such a batch that only reads, and a write over 5 s after it commits alone. A single query is a cursor, and starts nothing however large it is.

**Test.** `failed_requests::lost::a_refusal_that_follows_many_rows_starts_the_marks_time`.
