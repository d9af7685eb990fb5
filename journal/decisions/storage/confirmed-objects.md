# A commit builds only on confirmed objects

Three caches can hide an object that the store has lost: the tier, a page server's memory and a compute's. The old check listed a database's keys, and only if the tier had some of them. Its answer travelled on replies of pages.
That gave three bugs: [commits after a known loss](../../bugs/0.3.0/bug-commits-go-on-after-a-known-loss.md), [no check without a tier](../../bugs/0.3.0/bug-lost-object-takes-commits-without-a-tier.md), and [a first write that waits for the history](../../bugs/0.3.0/bug-first-write-waits-for-a-listing-of-all-history.md).

## The rule

A commit builds only on objects that the store has lately confirmed, and none is taken once a loss is known. Nothing waits for work that grows with the history.

- The layer reader keeps the time of the store's last *word* on each object, and each loaded database notes the objects that hold the pages which it served.
- A reply of pages says whether any of those lacks a word of the last 15 minutes. The compute then asks at once, and the server sends a `HEAD` for each, which the store's client makes as a read of one byte. An answer clears only the doubts that the compute had heard before it asked.
- A compute keeps pages for the next wake only if none is in doubt, and the oldest is under 15 minutes old. A wake with kept pages has the server list the keys, in the background.
- The server that finds a loss sets `lost_object` in the row. The leader pushes rows to their owners. While the mark is there, each commit asks the page server, which asks the store again. So commits go on as soon as the object is back.

## Why the mark is safe

It only refuses. `NoteLostObject` needs the row's generation, so a replaced server can neither set nor clear it. A server clears it only after its own look at every present object, and answers no commit of a marked row before that.
A catalog that forgets the mark gets it again at the next look, which is the state of any loss that hasn't been found yet. So the backup need not prove it. Before version 8 there is no mark, and a compute hears of a loss only from its page server's answers.

## Options

| option | verdict |
| --- | --- |
| a `HEAD` for every present object, and no listing | A database of 50 GB has over a thousand packs, so each warm wake would cost more than its reads |
| a listing in every wake | A cold wake has the store's word on all that it reads, and would pay for nothing |
| clear the mark once no cache has the object | A server that took a database over in mid-wake can't know what its compute holds. The database now stays stopped until the object is back, or a restore has passed it |
| count the copier's fetches as words | Tried. A resident's first wake then committed before its lost pack was back, which `a_resident_puts_back_what_the_store_has_lost…` caught |
| make every commit in doubt wait for an answer | An outage of the store would stop awake databases. They wait once, for up to 3 s |

## Cost

Nothing was timed alone. A read from a hot set now costs a `HEAD` for each pack that its pages belong to, and a first write can wait for that round. A wake with kept pages sends one more message.
A compute drops kept pages at most once in 15 minutes. A database with a lost object no longer takes commits to its other rows once a look has found the loss.

## Left

- To a commit that doesn't ask the store, a loss just before it looks like one just after it, and asking only moves that moment. `a_commit_between_a_loss_and_its_discovery_outlives_a_tier_that_goes_before_that` stays an expected failure.
  A request in every commit would pass that scene, whose loss comes first. But the object can as well go between the store's answer and the acknowledgement, with the same result. Only a second copy of every page that a commit builds on would outlive that.
- A page that the head carries counts as the head's, though its pack holds it too.

Later fixes cover [other kinds of damage](../../bugs/0.3.0/bug-known-damage-stops-no-commit.md), [remnants from memory](../../bugs/0.3.0/bug-remnants-in-memory-are-not-saved.md), and [a lost pack of free pages](../../bugs/0.3.0/bug-lost-pack-of-free-pages-stops-a-database.md).
