# A screen stopped for good at a row that was gone

An independent tester found it. Its filter failed on a row of the history, so its offset got 400 at each try.

**Cause.** A failure on a past row was taken for a wrong filter.

**Fix.** Outside a snapshot it is `must-refetch`. A filter may also call `json_valid`.

**Test.** `pastRow` in `clients/electric/live.js`.
