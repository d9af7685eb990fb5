# Tokens that are revoked singly, and the Platform API

The only token that opened several databases could also erase them, and a team had one epoch for all its tokens. Groups, named tokens and signing keys each need a revocation of their own, with no look-up for each request.

## What a node must know

| option | why not |
| --- | --- |
| Store each token, and look it up | A round trip for each new token, and none works without the catalog |
| An epoch for each key, on a lease | A primary would have to read every key at its wake, to go on without the catalog |
| The list of live keys | A new token is refused until the list is read again, and a wake reads up to 1,100 entries |
| The list of revoked ids | It grows for ever |
| **Rising serials, and the ranges that are revoked** | Chosen |

There is at most one more range than there are live keys, and usually a few. A newer token is valid without asking. Two copies merge by union, so news may come in any order.
A rebuild that doubts its backup moves the next serial to its era's, which revokes the tokens that nobody could list.

## No round trip

A team's own token has three waits: the gateway's lease before it routes, the primary's first read of the team, and the compute's lease. A group's token is on the main path, so it has none of them.
The gateway asks about the token while it asks for the route. The primary goes by what it has been told, as for a database's token.
The price is that a revocation must also tell, or outwait, any compute that has lost a database unawares.

The simulator compared the two kinds, with each answer from the catalog delayed by 0 to 100 ms, so that a round costs 50 ms. Each request came after 6 s of silence, when every lease had run out. These are means of 40, for four seeds:

| ms | a database's token | a named token |
| --- | --- | --- |
| a wake with a commit | 108, 104, 95, 122 | 124, 121, 114, 122 |
| a commit while awake | 0.2, 1.1, 1.4, 8.9 | 0.2, 1.0, 1.6, 7.7 |

A wake gains no round, but waits for the slower of two answers. For two such delays that should be 17 ms more, and it was 13.
The scene took over a minute, and its margin was too thin for other seeds, so it is not among the tests.

## Tokens that a named token makes

At first they outlived it, so whoever held a leaked token for a minute could keep its databases for ever. Revoking every token within its reach would stop applications that never used it.
So such a token carries its maker's serial, and expires no later. Gateways and computes check both serials against the same list. A database's token that was made so wakes as a named token does.

## The adapter

Calling the handlers as functions would have skipped the audit log and the pacing, which are layers around them. So each of Turso's calls goes through the router as one of Tidewell's own.
The adapter refuses unknown fields, though accepting them would suit more clients: the next option that Turso adds may be a protection.

An upload needs a token before it has a file. Filling the waiting database in place would leave a failed upload's objects under a live id. So the file gets a new id, and its row replaces the waiting one in one command.
A revocation that looked the waiting database up just before that would have succeeded on its tombstone, and left the tokens valid. It now says that it must be repeated.

Deleting a group on Turso deletes its databases. Here it is refused, since one call should not empty a team.

## Marks

Two tokens with the same terms used to have the same bytes, so one program's lone `PRAGMA foreign_keys` spoke for every other's. Each token now has a random mark. Programs that share one token still can't be told apart.
