# The shell saved a Ctrl-C for the next statement

Found by an independent test of the command line and outside reports. Ctrl-C during a long printout did nothing, and then interrupted the next COMMIT.

**Cause.** Printing blocked the runtime's only thread, so the signal was delivered late.

**Fix.** The shell has a second thread for signals and sockets. Each entry gets its own interrupt, which printing heeds.

**Cost.** One thread.

**Test.** `ctrl_c_stops_the_printing_and_not_the_next_statement`.
