# Changed rows, tried from outside

A consumer in Python, written only from the interface, applied each change strictly: a `before` had to match, and a key had to be absent before a `c` or an `r`. It then compared its copy with the export, with types and with the bits of reals. Clusters had two gateways, and each call took one at random.

## What held

| trial | outcome |
| --- | --- |
| About 60 statements, compared after each, at limits of 1, 2 and 1,000: extreme numbers, text that isn't UTF-8, NULL keys, collations, generated columns, odd names, `ALTER`, virtual tables | equal, but for the table `tidewell_vector_indexes`, which only an export has |
| Imports in UTF-16, with pages of 512 and 65,536 bytes, and with both kinds of auto-vacuum | equal |
| Pushes, restores, an undeletion, a rename, a rebuild, and an eviction within a transaction of 60 MB | equal, with no fresh start |
| Every log disk lost, with three commits | 410 for a cursor past the loss, also once its position was given again. An earlier cursor went on |
| An upgrade from 0.3.0, a node at a time | the setting got 409 until it was final. The team's old cursor went on |
| A branch's, a copy's or a reset database's use of a cursor; the feed off and on again | 410 |
| 1,479 commits on three databases, with kills of a compute, a page server, a log node, a gateway, the leader and then all together, a pause and a restore | equal. No 410, and `more` was never false too soon |
| `tidewell follow`, killed every 0.2 to 3 s meanwhile | 3,076 lines, none lost or doubled |
| A database's, a group's, a named and a signed token, each newer than a deleted row, with a cursor from before it or from within a snapshot | 410 |
| The revocation or expiry of each during a wait | 401, within 3 s |
| Waits on sleeping databases | no wake, and no store request |

## What didn't

| find | cause | mended by |
| --- | --- | --- |
| A token with a prefix read rows that were deleted before a rename gave it the database | Only the token's own time was compared. A cursor needs no signature, so anyone can name an old position | The row notes its last rename, and how many first bytes all its names share. So a rename within a prefix costs no snapshot. Local copies go by the same rule |
| A rename out of a prefix wasn't listed, so `follow` kept the rows for ever | Only deletions had records | A rename has one too, which stands for those who don't follow the present name |
| A rebuild could forget deletions in silence | The cursor began a pass in the new era | 410 |
| `follow` never copied a database whose feed was turned on later, until its next commit | A setting wasn't a change | That setting is one |
| With a paused compute, `follow --once` ended with status 0 and without three acknowledged commits | A failed survey said nothing | Its databases are listed once, and their own feeds then wait or refuse |
| An answer could list a database after its deletion (found by reading) | The bulletin and the deletions are read at two moments | Notices are checked against the state that gives the deletions |
| Four reads of one row with 20 MB of control characters took a gateway to 1,119 MB, with a share of 128 MB | A read gave its row's room back before it asked for the answer's, and JSON takes six bytes for such a character | A large answer keeps that room, which now allows for escapes. The same trial then took 495 MB, since one answer alone is 240 MB |

A cursor outlives `history_ms` for as long as a branch can still be made at its position. It gives the right changes meanwhile.
