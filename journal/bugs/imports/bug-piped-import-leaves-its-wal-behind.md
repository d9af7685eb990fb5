# A piped import left the newest commits behind

Found by a review of the documented limits. `cat shop.db | tidewell db import shop -` succeeded, with only a note, and without the commits in `shop.db-wal`.

**Cause.** A pipe carries one file, and nothing in it says whether its log is empty.

**Fix.** A database in WAL mode is refused from a pipe.

**Cost.** Such a file must be given by name, even if its log is empty.

**Test.** `a_file_in_wal_mode_is_refused_from_a_pipe`.
