# Exports of a large schema filled a gateway

An independent tester found it. Eight exports of a database with 240 MB of views took a gateway past 2.5 GiB, under a read-only token.

**Cause.** An export gathers the schema's rows to wipe unused bytes. It bounded each row, but not their sum, as imports and checks do.

**Fix.** All three count by `SchemaBytes`, and refuse a schema of over 64 MiB. Such a database can no longer be exported until it is smaller.

**A second fix.** A compute let a schema pass that limit, so a sound database failed `tidewell check`. A commit that changes the schema now walks its tree, and fails with `SQLITE_FULL` if it has grown past the limit. That covers renames and virtual tables, which a look at the statement's text would miss. A file of under 2 MB is too small to need the walk.

**Tests.** `an_export_gathers_no_more_of_a_schema_than_an_import_takes`, `no_more_than_64_mib_of_a_schema_is_gathered`, `a_schema_cannot_outgrow_what_an_export_gathers`, and `limits::a_schema_cannot_outgrow_what_an_export_takes`.
