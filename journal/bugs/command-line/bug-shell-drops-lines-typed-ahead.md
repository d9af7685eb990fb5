# The shell dropped lines that were typed ahead

Found by an independent test of the command line and outside reports. Of ten INSERTs typed during a slow statement, one ran, with no error.

**Cause.** rustyline read all waiting input, and dropped its buffer after one line.

**Fix.** Its feature `buffer-redux` keeps the buffer. After an error the waiting lines are dropped on purpose, with a note. Flushing the terminal was considered, but misses the editor's buffer and can't tell whether anything was dropped, so they are read without blocking.

**Cost.** The prompt returns 100 ms later after an error.

**Test.** `lines_typed_ahead_all_run_unless_one_fails`.
