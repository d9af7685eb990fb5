# Revoking a team, and sharing its quota

Both are rules about a whole team, enforced on nodes that must not ask the catalog at each commit.

## Tokens

A gateway cached a team's epoch, and when the catalog took over 50 ms to confirm it, used the old one. So a revoked token still ran SQL on a gateway
that was cut off, for as long as it stayed so.

Telling every gateway can't work, since one that is cut off can't be told. Checking at the compute, as for a database's token, would keep
SQL going without the catalog, but a revocation would have to reach every compute that holds any of the team's databases, and could not finish while one was
silent. So the cache became a lease of 4 s, timed from when its read was sent, and revoking outwaits it. The price is that a team's token
stops working after 4 s without a catalog. A database's token doesn't.

That revocation first left the databases' tokens valid, with the advice to revoke both. But a thief can make a token for each of a team's databases, and nobody will make 400,000 calls.
Putting the team's epoch in the tokens that it makes would revoke just those, and would tie them to the same lease, so that an application stopped whenever the catalog did.
Instead the call goes through the team's databases and revokes each one's, 256 at a time: 34 s for 100,000 idle ones, in one run of a debug build on a busy machine.
A token is made only if its maker is still valid after the row was read, so none slips between the two steps.

## Stored bytes

Each awake database was told the team's remaining room, and each could take all of it. Now it has the catalog set aside room first.
The reservation is a page count, not bytes, so each upload releases its share by itself, whatever the pages compress to. It asks for a 64th of
the room to spare, so few commits ask. At first the catalog's silence was taken as consent after a second, since an overshoot costs money and not data.
But any election lasts that long, and each database could then take the whole room again. Now such a commit waits, and is refused.

Releasing by upload was a mistake. Rows of zeros compressed to almost nothing, which freed their room, and an `UPDATE` then filled them with noise without adding a page:
75 MB under a quota of 10. A branch could do the same with the pages that it shared. Reserving for rewritten pages would put the catalog on the path of every commit, and would refuse
the `DELETE` that makes room. So a database now counts for its size if that is more than it stores, and the same steps stop at 9 MB. The price is that a branch counts in full.

Three more ways past the quota turned up on reading. A restore asked for no room. The catalog freed a reservation when an upload showed that the database had shrunk, while its compute
kept the ceiling; now only the compute gives room back. And a team's first quota left its awake databases unbound for a minute, so the call now tells them.

The rule changes the verdict of `Create`, and a log that is applied again must give the same verdicts, or it would drop a database. So the leader switches it on with an op of its own,
which also recounts the teams.

## Requests that outlive their token

A token was checked when its request arrived. A cursor that was read slowly then read, and deleted, a row that was written 15 s after the revocation.

Checking at each of a cursor's fetches would leave batches, scripts and requests in line. Checking before each statement would leave one long statement, and a commit that waits for room.
A request can matter in only two ways, by a commit and by an answer, so the compute checks just before each. A look each second also cuts off work that could only hold the lock.

A compute has the row, and so a database's epoch, but not a team's. Having the gateway cancel the request fails when the gateway is paused. So the request says how long the gateway's lease
covers it, and after that the compute takes a lease of its own. A short request costs no further read of the catalog.
