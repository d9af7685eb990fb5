# A download of 16 MB was refused as over 200 MB

**Found by** an independent tester. The table had 400,000 rows of small integers.

**Cause.** The console counted the protocol's JSON.

**Fix.** It formats each row as it arrives, and counts the file's bytes.

**Cost.** None. It no longer holds the parsed rows.

**Test.** `the_console_browses_and_downloads_rows_exactly`.
