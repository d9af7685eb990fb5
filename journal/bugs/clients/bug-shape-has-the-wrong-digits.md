# A shape of an imported database had other rows than its query

An independent tester found it. In a database with 15 digits, `total LIKE '%.3'` missed a row whose total was `0.1 + 0.2`.

**Cause.** Filters ran on a plain connection with 17 digits. So did the working out of an added column's default, which also lacked the encoding.

**Fix.** Both open their connection through `Conventions`, which has the encoding and the digits, and is part of the key of the cached tables.

**Tests.** `shapes::a_filter_and_a_default_have_the_databases_digits`.
