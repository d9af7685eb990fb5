# Followers of a sleeping database kept the catalog busy

An independent tester found it. 4,000 followers that got no change took the leader from 0.07 cores to 0.76.

**Cause.** Each new poll asked for a look, each look woke every poll, and each poll asked the catalog for its team's halt.

**Fix.** A look reads the halt once. It wakes the earlier polls only if it finds something new, or follows a word or its time-out, so tokens are still checked every 3 s. New polls in a crowd share a look.

**What failed.** Without the shared looks the work was linear, but four reads for each call still took a debug build's leader from 0.10 cores to 0.49. With them it took 0.35.

**Cost.** A new poll can wait 50 µs for each that waits already, up to 200 ms. Each call still reads the catalog twice.

**Tests.** `gateway_work::a_new_follower_costs_the_same_however_many_wait`.
