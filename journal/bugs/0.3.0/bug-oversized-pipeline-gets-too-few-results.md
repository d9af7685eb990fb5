# An oversized pipeline got too few results

It was a known issue. A pipeline that was too large, and still had over 4 MiB without its long texts, got one error for all its requests. Knex took that for a broken connection, and never made another.

**Cause.** The gateway boils such a body down to answer each request, and gave up when even that was too large.

**Fix.** It keeps a second outline, with only each request's own fields, and uses that if the first doesn't fit.

**Cost.** A refused body is read twice. One with some 100,000 requests still gets a single error.

**Test.** `failed_requests::refusals::each_statement_gets_its_error_if_the_pipeline_is_too_large_even_without_its_long_texts`.
