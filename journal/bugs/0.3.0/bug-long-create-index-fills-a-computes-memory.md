# A long CREATE INDEX filled a compute's memory

Found by an independent tester. Three syntax errors of 31 MB, under a read-only token, took a compute far past its limits.

**Cause.** The parsers of vector indexes and of `ALTER COLUMN` listed every token, at 24 bytes each, before SQLite saw the statement.

**Fix.** They go through the tokens and keep a fixed number. So do the search for `WITHOUT ROWID`, the split of a table into its
columns, and an export's search for a full-text index's options.

**Cost.** A vector index may have 4,096 tokens between its parentheses.

**Test.** The engine's `footprint::no_statement_has_all_of_its_tokens_listed`, which fills sixteen kinds of statement with tokens.
