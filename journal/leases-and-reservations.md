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
