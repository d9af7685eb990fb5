# Exports of a large schema filled a gateway (open in part)

An independent tester found it. Eight exports of a database with 240 MB of views took a gateway past 2.5 GiB, under a read-only token.

**Cause.** An export gathers the schema's rows to wipe unused bytes. It bounded each row, but not their sum, as imports and checks do.

**Fix.** All three count by `SchemaBytes`, and refuse a schema of over 64 MiB. Such a database can no longer be exported until it is smaller.

**Open.** The tester also found that a compute lets a schema pass that limit, so a sound database can fail `tidewell check`. No fix was tried: it needs a new refusal of statements.

**Tests.** `an_export_gathers_no_more_of_a_schema_than_an_import_takes`, and `known-issues/large_schema_cannot_be_checked_or_imported.py`, which is expected to fail.
