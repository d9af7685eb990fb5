# Unknown fields in a query were ignored

Found by an independent test of teams and limits. `file?position=1` exported the newest position, and a misspelt
`keep_database_tokens` revoked everything.

**Cause.** Only some of the types that read a query refused unknown fields, and calls that take no query or body never looked.

**Fix.** One layer checks each call's query against its OpenAPI description. It also refuses a parameter with no `=`, and a body
with fields where the call takes none.

**Cost.** A program that sent such input now gets 400.

**Test.** `isolation::management::input_that_a_call_would_ignore_is_refused`.
