# After a power cut, a take-over refused for ever (open)

Found by the simulator's seed 712792117, on a release build of 21706f6. One log node's disk was damaged, and every node lost power. One database then gave 503 until the run ended, which broke `Progress`:
"the disks of log-2 and log-1 and log-4 are changed or retired, so a commit may be missing". The damaged disk was log-3's, and two files of log nodes were torn.

**Cause.** Unknown, as is whether a fix brought it in. Nothing was tried yet.

**Test.** None. `tidewell-sim --replay 712792117` repeats it on that build. On a debug build the seed passes, and so it does on a release build of 949a728, which proves nothing, since their schedules may differ.
