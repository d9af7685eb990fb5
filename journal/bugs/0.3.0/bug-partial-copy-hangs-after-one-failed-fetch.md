# A partial copy hung after one failed fetch

An independent tester stopped the page servers for 25 s, and a partial copy's query never returned.

**Cause.** The client drops a fetch's error.

**Fix.** A fetch is held through passing failures for as long as its client stays. A revoked token's still hangs: an empty answer would give an error, but would damage a first download in chunks.

Turso's source at 0.7.2 and 0.8.4 shows no answer that fails both. `pull_pages_v1` and `pull_chunk_into_file` make the same checks of the header and of each page, and a fetch hangs on any that fails. Nor can the request tell them apart: a prefix and a segment of one size ask for the same pages as chunks of that size.

**Cost.** A connection for each waiting fetch.

**Test.** `a_fetch_outlasts_an_outage_that_fails_a_pull`.
