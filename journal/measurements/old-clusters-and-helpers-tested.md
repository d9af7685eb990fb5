# Opening old clusters, and a node's helper, tested by someone else

All of this ran on real processes of debug builds, on a saturated machine. "0.3.0" is the release build of 937884c9. No acknowledged commit was lost, and no answer was wrong.

## [Old clusters](../decisions/operations/opening-an-old-cluster.md)

| case | outcome |
| --- | --- |
| all eight stored clusters, each killed whole six times within its first 0.1 to 4 s | Each opened, with its rows and tokens. Four earlier positions of each were branched, written to, restored and undone. The two of version 7 opened at 8, and the five with no version at 9 |
| version 7, with a log node, a member or a compute down | The raise didn't wait for the log node or the compute. The member needed `go-on`. Each was refused on 0.3.0, and joined on this release |
| version 7 under writes, restarted a node at a time by mistake | Writes got 503 while the catalog was split, and all went on at version 8 |
| version 7, one node raised and then put back on 0.3.0 | It was refused, with advice. Once back, it raised the cluster to 8 |
| version 6, killed when two members' folders weren't raised yet, then all on 0.3.0 | It opened at 8 |
| versions 6 and 7 as 0.3.0 writes them, with the catalog's disks lost and the rebuild killed three times | Rows, the trash and a kept token came back. A revoked token stayed revoked, and a later revocation held |
| the bucket alone, from versions 7 and 8 | Version 8, not finalized. 0.3.0 then opened it, took a token made after the recovery, and revoked that and an older one |
| 0.3.0 to this release, back, forward and finalized, a node at a time under writes | Only connections to the one gateway failed, while it restarted. 0.3.0 was refused afterwards |
| Turso's sync and an embedded replica, from versions 6 and 7 | The first went on. The second did if its database had been idle, and otherwise got `START_AFRESH`. 0.3.0 does the same after a power cut at version 7 |

No program of 0.2.0 was at hand, and no stored cluster is of version 6. A migration that runs across the raise was only read.

## [The helper](../decisions/operations/confinement.md#a-folder-that-is-replaced)

| case | outcome |
| --- | --- |
| its node gets SIGKILL or SIGTERM | It ends. It ignores SIGTERM and SIGINT itself, so systemd's signal to the whole unit leaves it to the drain |
| a start in place, after the program's file and the credentials' folder were replaced | The node kept its one helper and its limits, and sorted in an emptied folder |
| it is killed or paused, and the compute's folder is replaced | Commits went on. A sort got `SQLITE_FULL`, and nothing named the cause. The compute now logs it. The client's message still says that temporary space is used up |
| it is paused, and a page server's credentials folder is replaced | **The page server stopped** until the helper went on. Each request to the store waited 10 s for the keys, under a lock, on the threads that send heartbeats. A node now waits once, and then refuses that errand until its answer comes |
| its cost | 9 ms of CPU and 9 MB of its own, in a debug build. The node doesn't wait for it to be ready |

The systemd unit was only read. Nothing in it bars a second process or a socket pair.
