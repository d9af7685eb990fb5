# A gateway's own `close` woke an evicted database

Found by the simulator's seed 712792117, on a release build of 21706f6. The run's last step evicts every database, and then empties every log disk. One database was awake again by then,
and rightly gave 503 until the run ended, which broke `Progress`.

**Cause.** A read transaction had been ended by an earlier suspend, so its next statement got `OUTCOME_UNKNOWN`. After such a failure the gateway closes the stream in the background, to free its lock.
That `close` went the way of any request. It met the eviction, was held, and woke the database after its client had been answered. Under a debugger, on the failing build, it is the only request between the eviction and the wake, and the seed passes if that one call is skipped.

The same mistake was in two more places. A socket that closed in a transaction woke its suspended database. And a request that was held for a socket was still sent, up to 20 s after the socket had closed, so a write could commit behind its client's next try.

**Wrong guesses.** The power cut earlier in the run had not torn the logs. The read itself was not held, the suspend did not return early, and the test was right.

**Fix.** A gateway's own `close` goes only to a compute that has the database awake. The exception is its report of a client that may have forgotten its baton, which the next owner must hear.
A held request is dropped once its socket has closed, as on HTTP.

**Cost.** A write that is sent to a cold database on a socket, which is then closed without waiting for the answer, may now not run. It was never promised to.

**Tests.** The scenes `departed_clients::*`. The fault run is unchanged.
