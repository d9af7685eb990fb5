# Recoveries, slow catalog disks and renewals, tested

An independent tester ran these once each, on real processes and debug builds, on a loaded machine. The times are no benchmarks.

| load and faults | result |
| --- | --- |
| a recorded load for 150 s, under 27 kills, stops, pauses, `go-on`s and faults of the store | 3,570 commits and 3,530 reads, and no broken promise |
| the same for 170 s from 0.4.0, under 8 changes of a node's release, 4 rebuilds and 16 kills | 5,595 commits and 4,955 reads, and no broken promise |
| a rolling upgrade from 0.4.0 under load, back, forward again and final, with a rebuild when mixed, all new, gone back and final | all 232 commits stayed |
| two rounds of three recoveries: from the bucket alone, with `--rebuild-without`, and with both options left in and the log nodes late | every commit stayed, and the six rebuilds had six numbers |
| a left-in `--rebuild-without`, on an old copy of the bucket | [ten commits of ten were lost](../bugs/open/bug-left-in-name-acts-again-on-an-old-bucket.md) |
| four earlier scripts of drills and copied disks | passed |
| every member's syncs take 0.3, 1.5, 2.2, 2.6 and 3.5 s, and a page server is killed in two of those spells | 1,543 commits, with no error or loss. Awake databases answered within 0.7 s, or 8.5 s in a spell with a kill. Those that slept and woke took up to 18 s |
| a team with 400 awake databases spends its budget, and in mid-pass the catalog loses its leader, all members, or all disks | all 400 were halted each time. The two raises of the budget in between freed all 400 |
| 125 of 1,158 writes to the store land 4 to 14 s late, and 30% of requests are throttled for 21 s | 202 transactions, with no error or loss, also after a rebuild |
| an erased database's objects come back 3 s later, and the catalog is rebuilt | the database stayed erased |
| the store's `Date` is a day behind, in 1970, in 9999, or no date | no crash, and an erasure that was asked for took about 2 s |
| the store's `Date` is an hour behind, and a reset's gateway dies | [the branch stayed halted](../bugs/catalog/bug-stores-clock-keeps-a-branch-halted.md) |

**Late copies.** No late deletion removed a newer object, and no late PUT replaced other bytes. Twenty PUTs landed after their key's deletion, with `--grace-ms` at 1 s and no history. Two of them, which were trial uploads, remained under erased databases 20 s later. The listing half an hour later should take those, and the test didn't wait for it.

**Not tried:** expiries under a wrong `Date`, late copies on a bucket with versions, and slow catalog disks in a storm of wakes.
