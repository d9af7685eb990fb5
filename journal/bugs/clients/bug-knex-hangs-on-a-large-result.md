# Knex hangs on a large result over HTTP

Found by an independent test of the clients. With the manual's snippet, a query never returned if its answer passed about 64 KiB on loopback, or 20 kB through a relay that passes one packet at a time.

**Cause.** The driver's. `@libsql/isomorphic-fetch` 0.1.12, which `@libsql/knex-libsql` brings in, wraps the body in a second stream that nobody reads, so the first pauses for ever.
A plain Node.js server shows the same, and [a sound `fetch` sends the same request](../../decisions/clients/twin-programs.md#shorter-pairs), so no server can mend it. The project's test read only small results, and the manual recommended this use.

**Fix.** The manual's Knex now overrides that package with 0.2.5, and the tests run it so, through every failure too. An application that lacks the override still hangs.

**Cost.** None in the system.

**Test.** `clients/node/knex.js` reads a megabyte, in `clients::every_client_works_across_a_suspend_and_a_fail_over`.
`clients::failures::defects::the_fetch_that_knexs_driver_asks_for_reads_a_large_answer` is expected to fail.
