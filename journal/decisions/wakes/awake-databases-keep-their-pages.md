# Awake databases keep their pages

**Problem.** Small databases' commits waited for the store, with the write lock held, when larger ones woke beside them. The compute's clock took their pages for a neighbour's scan, and the tier's took them for warm-ups.
The tier never sees a read of what a compute holds, so an awake database's entries are the first that it takes for unused. **The limit** is no such wait.

The test is forty databases of 1 MB that commit once a second, while thirty of 100 MB wake and five are scanned. The compute has 64 MB, and the tier 200. Each figure is one run on a busy machine.

| | commits that waited for the store |
| --- | --- |
| before | 19.0% |
| the tier spares awake databases | 3.7%, 3.8% |
| + a small writer is copied whole, and the compute's floor | 0 of 772, 761 and 778 |

The last two weren't measured apart. The scene `homes::neighbours` fails without the first or the second.

## The tier's bound

| option | verdict |
| --- | --- |
| Spare every awake database of up to 4 MiB | It has no bound, and does nothing for a larger one |
| A fixed share of the tier | Residents may hold 90%. The hand would then go round two million slots in vain, under the lock |
| Count each database's unprotected bytes as entries come and go | Each change of a foothold would need a recount |
| **The hand counts as it goes round,** and each round sets the next one's level | Chosen. Awake databases share half of what isn't protected, and one that needs less leaves the rest to the others |

A large database keeps the entries that the hand meets first, which needn't be those that its compute has read. The tier can't tell, since memory serves a block's first reads.

Hot writers' uploads also use up the allowance for uploads, so that a small database's new checkpoint wasn't kept. Uploads of up to 2 MiB may now overdraw it twice as far, and have the queue's last sixteenth. The rate of wear is the same.

## The pieces that no read had needed

What remained was about one wait for each database. A scan finds leaves through their parents, and a lone miss needs the directory. A foothold has that, but a database of under 4 MiB has none.
Fetching all of it at each wake would cost every wake of one row more requests. So it is copied at its second commit, which the page server learns of within 4 s.

## The compute's floor

The clock takes a sixteenth of every database in turn, so any reader without a shelf emptied the others. Now it passes over an awake database that has no more than an equal share of half of the cache.
The shares don't pass on what a smaller database leaves, so in the test above the floor is under half of each database. With 4 GB and 750 databases awake, it is over 2 MB.
