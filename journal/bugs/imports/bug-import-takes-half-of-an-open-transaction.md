# An import took half of an open transaction

Found by an independent test of the command line and outside reports. With `journal_mode = MEMORY`, 3,276 of 5,000 imported rows had a value that was then rolled back.

**Cause.** A file with no side file was streamed with no lock.

**Fix.** The command takes SQLite's shared lock before it looks for side files, and holds it while it streams. It locks the bytes itself, since a connection can't lock a damaged file and leaves side files beside one in WAL mode.

**Cost.** An application's commits wait while the file is sent.

**Test.** `a_transaction_with_no_journal_file_is_not_half_imported`.
