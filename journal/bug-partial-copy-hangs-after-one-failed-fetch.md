# A partial copy hung after one failed fetch

An independent tester stopped the page servers for 25 s, and a partial copy's query never returned.

**Cause.** The client drops a fetch's error.

**Fix.** A fetch is held through passing failures for as long as its client stays. A revoked token's still hangs: an empty answer would give an error, but would damage a first download in chunks.

**Cost.** A connection for each waiting fetch.

**Test.** `a_fetch_outlasts_an_outage_that_fails_a_pull`.
