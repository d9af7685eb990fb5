# An integrity check reported damage that was not there

An independent test of the clients found it. A sound FTS5 index was called corrupt under `case_sensitive_like`, through a view of
`pragma_integrity_check`, or with the PRAGMA's name in quotes.

**Cause.** FTS5's check trusts what its connection remembers of the index, so the engine refreshes that first. It found the tables with a
`LIKE` that the stream's setting changed, and knew a check only by a bare word in its text.

**Fix.** The authorizer says whether a statement checks integrity, and the search no longer uses `LIKE`.

**Cost.** Nothing that matters.

**Test.** `reuse::an_integrity_check_finds_no_damage_in_what_a_connection_remembers_of_a_text_index`, in the engine's tests.
