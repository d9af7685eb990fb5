# The shell failed after its idle connection closed

Found by an independent test of the command line and outside reports. After a gateway's orderly restart, the next statement got no answer.

**Cause.** Waiting for input blocked the runtime's only thread, so the pool never saw the close.

**Fix.** The shell has a second thread for sockets. Nothing is sent twice.

**Cost.** One thread.

**Test.** `a_connection_that_closes_while_idle_is_not_used_again`.
