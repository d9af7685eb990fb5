# Revoking a team, and sharing its quota

Both are rules about a whole team, enforced on nodes that must not ask the catalog at each commit.

## Tokens

A gateway cached a team's epoch, and when the catalog took over 50 ms to confirm it, used the old one. So a revoked token still ran SQL on a gateway
that was cut off, for as long as it stayed so.

Telling every gateway can't work, since one that is cut off can't be told. Checking at the compute, as for a database's token, would keep
SQL going without the catalog, but a revocation would have to reach every compute that holds any of the team's databases, and could not finish while one was
silent. So the cache became a lease of 4 s, timed from when its read was sent, and revoking outwaits it. The price is that a team's token
stops working after 4 s without a catalog. A database's token doesn't.

## Stored bytes

Each awake database was told the team's remaining room, and each could take all of it. Now it has the catalog set aside room first.
The reservation is a page count, not bytes, so each upload releases its share by itself, whatever the pages compress to. It asks for a 64th of
the room to spare, so few commits ask. At first the catalog's silence was taken as consent after a second, since an overshoot costs money and not data.
But any election lasts that long, and each database could then take the whole room again. Now such a commit waits, and is refused.
