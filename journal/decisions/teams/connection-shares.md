# Sharing a gateway's connections out

**Problem.** A gateway took 100,000 connections, first come first served, and kept an idle one for ten minutes. One team with a leaking
pool could lock out all others. The limit also ignored the limit on open files, so the gateway could be left unable to dial a compute.

**Options**, reasoned and not measured.

1. **A fixed cap for each team.** A small one wastes a gateway that has one large tenant, and a few teams together exhaust a large one.
2. **When full, close a connection of the team that holds most.** It wastes nothing. But a close can race with a request, and the client
   then can't know whether that committed.
3. **Refuse a team's next connection once it holds as many as remain free.** One team gets half, the next a quarter, and a refusal
   is clean: nothing ran.

We built 3, and use 2 only on connections that have shown no valid token, where nothing can be in doubt. Without that, a team could
take every place by staying silent.

A connection counts for the team of its latest request, since a proxy sends many teams down one. A database's token now names its
team, because a team can make any number of databases. The budget for large bodies had the same hole, being shared by database, and
now goes by team too.

## A client that leaves

A `BEGIN IMMEDIATE` that was waiting for the lock when its client left would get it afterwards, and stall that database's writers for
10 s. Running every request to its end would fix that, but would keep departed clients in the wake queue. So a request is still dropped
at once, and only one that has already been sent leaves a task behind, which reads the answer's baton and closes the stream.
