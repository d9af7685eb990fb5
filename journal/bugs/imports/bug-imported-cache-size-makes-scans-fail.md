# An imported file's cache size made scans fail

An independent test of the command line and outside reports found it. On an imported database of 900 MB, `SELECT count(*)` failed with
`SQLITE_NOMEM`.

**Cause.** Its application had once set `default_cache_size`, which SQLite keeps in the header and obeys.

**Fix.** Every connection sets its own cache size, which also mends databases that are imported already.

**Cost.** Nothing that matters.

**Test.** `reuse::an_imported_file_does_not_choose_the_size_of_the_page_cache`, in the engine's tests.
