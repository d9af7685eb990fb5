# Stops: a frame never changes

libSQL's client assumes two things. A frame's number fixes its bytes, so it compares any frame that its WAL has already. And generations are long, since their end is a checkpoint that any reader fails. [The formula](local-copies.md) broke both in order to store nothing.

The catalog now keeps a list of stops for each database that has replicas. A stop is a generation, a count of frames and a position. A pull that finds news appends one, by a command that names the last position, so racing gateways agree. The frames between two stops are the pages that changed between their positions.

The stops have keys of their own. In the row, each pull would have raised its version, which computes are told of and other commands name. They expire as the head's floor passes them, so an idle database keeps a few keys.

## A catalog that forgets

That was the reason against this design. A rebuild is harmless, since it begins another history. But if most members restart on old disks, the catalog can lose its last commands unnoticed. A replica may then hold numbers that the list lacks. The rule is that **no pair of numbers ever stands for two positions in one history.**

Sending all replicas `START_AFRESH` at every such restart would do, but a plain [power cut](../../bugs/0.3.0/bug-power-cut-ends-embedded-replicas.md) looks the same. Leaping over the generations that may be forgotten has no bound, and each costs the client a request. So:

1. Commands are lost only if most members have restarted, and the next leader then applies `Fenced` before it answers. That now records its time. What is lost is always the end of the log.
2. A generation that began before the latest fence takes no more stops. The next append ends it.
3. Stops have even counts, and an end has an odd one. So that end has no forgotten stop's count.
4. Nothing else is relied on before log nodes on two machines have noted the catalog's progress: an end, a step into the next generation, a void start, a first file, or the list's origin. A catalog that has lost any of those is found to be behind, and is rebuilt. The answer to that wait has the latest fence, so a reading from before a loss is dropped.

By 4, only ordinary stops of the last generation can be forgotten while a replica holds them. By 2 and 3, their numbers are never given out again. A count that the list lacks is believed to hold anything, and gets every page.
This rests on the notes, as a restore's pin does. It doesn't hold if the log disks and the backup go back together with the catalog's.

Waiting for the backup would do for 4 as well, but replicas would then stop with the store.

`a_forgotten_stops_numbers_never_stand_for_another_position` plays this in the simulator.

## A replica that needs every page

It needs frames that no other replica is sent, and there are numbers for those only past a generation's end. So its generation is ended, it gets every page as of that end, and is padded to the end's count plus a multiple of 64.
If that position has expired, or its token may not read it, it is led on without frames. The starts that it passes are first marked void, so that nobody there is believed. [A small database's replica](../../bugs/0.3.0/bug-older-replica-behind-the-window.md) whose WAL is nearly full is led on in that way even if the position is kept.

## First files and new tokens

A new replica has the count 0. Giving it the generation's start would leave it stale, and a new token may not read that. Beginning a generation for each new replica would bring the unsafe end back for all the others.

So it gets the newest state, and that stop is marked. From the count 0, the frames up to the last marked stop are one commit. The client compares only a frame's page bytes, so a page's earlier frames keep those, and get the numbers of padding. A token that may not read some stops is served the same way, with zeros for the bytes that were gone by its issue. That is the one case in which a frame differs.

Joining every answer would spare the client a sync to disk for each stop. But libSQL 0.9.10 counts each frame as it inserts it, and if an insert failed at a stop inside a commit, it would be believed. That remains for the joined answers.

The first version failed now and then with two workers on a fresh token. A token's issue was rounded up to the second, so one worker got a frame as the newest, and the other got zeros for it. A mark now has the millisecond. A token that a team signs itself still has only `iat`.

## The upgrade

The formula serves until version 8 is in use. Gateways hear of that at different moments, so the row decides. One command sets `stops_since`, and a second begins the list at a tip that was read after it. A gateway that goes by the formula reads the row again after its tip. So no position past the origin is ever numbered by formula.
The formula's last generation ends at the origin, padded as if it had 64 commits.

## Cost

A pull that finds a new commit takes one catalog command, shared by all replicas, and reads the schema twice. A poll takes one more read of the catalog. A first file or an end takes a sync on two log nodes. A replica that is behind gets a hot page once for each stop, and a new one's first pull has up to 16 MB. None of this was measured.
