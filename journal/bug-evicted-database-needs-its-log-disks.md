# An evicted database still needed its log disks (open)

Found by the simulator's seed 712792117, on a release build of 21706f6. The run's last step evicts every database, and then empties every log disk. One database had a take-over due after that,
and rightly gave 503 until the run ended, which broke `Progress`.

**Cause.** Not established. A read on a WebSocket had ended with `OUTCOME_UNKNOWN` just before the eviction was sent. If that read was still held and woke the database again, the test emptied the disks of an awake database, and is wrong.
Otherwise a suspend returned too early. The first guess, that the power cut earlier in the run had torn the logs, was wrong: they were recovered, and the database served after it.

**What was tried.** Nothing yet, and the test is unchanged.

**Test.** None. `tidewell-sim --replay 712792117` repeats it on that build. On a debug build the seed passes.
