# A slow compute was sometimes found late

Found by the scene `links::a_slow_compute_is_drained`, once its bound was back at 1,500 ms.

**How it showed.** Commits were disturbed for up to 1,842 ms, in 5 of 80 seeds. So the scene passed or failed with any change that shifted the simulator's schedule.

**Cause.** A link is slow after three late pings, which go one at a time. The slower the link, the longer those take, and a compute is drained only once three links are slow.

**Fix.** A ping that is twice as late as the threshold counts twice. One stall still can't make a link slow.

**Cost.** Two late pings in a row can now do what took three.

**Test.** That scene, with its bound and seeds unchanged. That left 3 of 200 seeds over the bound, since one prompt ping undid two late ones. With [that mended](../0.3.0/bug-often-late-compute-is-not-drained.md), all of 200 keep within it.
