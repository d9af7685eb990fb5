# An import refused the file of a killed writer

Found by an independent test of the command line and outside reports. It failed with "attempt to write a readonly database".

**Cause.** A read-only connection can't roll a journal back.

**Fix.** The file and its journal are copied under the shared lock, and SQLite recovers the copy. So is a log that nobody has open, which leaves no `-shm` file behind.

**Cost.** None.

**Test.** `what_a_killed_writer_left_is_imported_and_not_touched`.
