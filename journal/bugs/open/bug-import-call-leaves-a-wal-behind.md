# An import over HTTP left a WAL's commits behind (open in part)

The manual listed it. The main file of an open database was imported without its latest commits, with only a note.

**Cause.** That file [has the bytes of a closed one](../../decisions/sql/what-dumps-and-lone-files-leave-out.md#a-wal-file).

**Fix.** The call refuses a file in WAL mode, unless its sender says `closed=true`. The console asks, and the command looks for itself.

**Cost.** A program that sends closed files in that mode must add the parameter.

**Open.** Turso's upload keeps the note. Its clients must send WAL mode and can add no parameter, so a refusal would stop them all.

**Tests.** `dumps::an_import_over_http_leaves_no_commit_in_a_wal_file`, and `the_call_takes_a_file_in_wal_mode_only_if_it_is_said_to_be_closed`. `dumps::tursos_upload_leaves_no_commit_in_a_wal_file` is expected to fail.
