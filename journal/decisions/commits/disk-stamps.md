# Knowing that a log disk is old

## The problem

A log node whose disk had been put back to an older state answered a take-over under its old id, with fewer records. If two of a commit's three disks did that, and the third never had the commit,
the take-over ended the log too early. [Four fixes](../../bugs/open/bug-two-old-log-disks-lose-commits.md) each added a witness, and none covered a compute that had lost its disk too. The copies could be of any age.

A disk can't prove itself current, because the proof goes back with it. It can prove itself no older than something else remembers.

## The choice

The catalog remembers a stamp for each disk, and a disk that starts with a lower one takes a new id. [log.md](../../../docs/log.md#old-disks) has the steps. Existing rules do the rest: one changed disk is repaired, and two stop the take-over.

| question | chosen | rejected, and why |
| --- | --- | --- |
| when is a stamp sent? | after its sync | before it: a power cut then condemns sound disks |
| may a node stamp before it is judged? | no | an old disk would climb past the record, crash, and pass |
| where is the verdict kept? | on the disk, as its new id, before the node answers | in the catalog's record of the node: a second write that says no more. The old id's stamp stays in the catalog, so the same copy is found again if it is put back again |
| what is the key? | the disk's id | the node's name: a disk can move to another name, and the right disk must pass when it returns after its copy has been in use |
| what is a stamp? | the time, or one above the last | a counter: a recent copy that has passed and written could have a lower count than the disk that it replaced, which would then pass without those writes |
| how does the process change its id? | it holds its heartbeats until it is judged, and greets the catalog again | ending the process needs a supervisor. Judging before it listens deadlocks, since a restarted catalog and a rebuild ask log nodes before they answer |
| which requests wait for the verdict? | `Open` and `Seal`, whose answers name the disk. Both are useless without a catalog anyway | all: an old disk's records are still true, and followers can use them during an outage |
| where does the stamp lie? | in a file of one sector, written in place | in the disk's label: a damaged or unknown label changes the id at once. In the log's frames: an idle node has no files |

Each start makes one stamp, since the last process may have ended between a write and its stamp. So does each rebuild, whose backup may lack the last one.

**Cost.** A node that writes all the time makes four small syncs and four catalog commands a second, and one in fleets of 40 or more. Stamps set off no backup. Two old disks now stop a database even if its third disk has everything, since nothing shows that it has.

## The window

A copy passes if no later stamp was recorded. What counts is not the copy's age, but the time from the node's first write after the copy to its end.

| step | the window, besides one sync and one catalog command |
| --- | --- |
| a stamp each second, and one catalog entry each second for all | up to 2 s |
| a first write is stamped at once, and each stamp is its own command | 0 after a quiet spell, and otherwise up to 0.25 s |
| the writer hurries its two nodes while a third copy is missing | up to 25 ms after the writer has noticed, which it does at once for a broken link, and after 40 to 150 ms for a silent node |

These follow from the timers, for up to 10 log nodes. Only commits with two copies are at risk, so the hurry costs nothing while all members keep up.

Computes could also remember the stamps that they hear, to cover a catalog outage. That was not built. A compute's receipt already reports that case, so it would add only the outage in which that compute's disk is lost too.
And a log node would have to wait at its start for witnesses that may be gone, or else prove nothing.

## Copies of a running node

`cp -a` and `rsync` read one file after another, so a copy can have the frames of one moment and the stamp of a later one. The first version passed such a copy. Two of them lost ten commits of ten on real processes, with no report.

The stamp now names the file and offset of the last write, and counts as zero in a folder that lacks it. The last write is enough, since those tools list the folder first, and a file that is listed beside a later one is already complete.

| option | outcome |
| --- | --- |
| judge only a named file that is there but short | misses every copy during which the node began a new file |
| count a missing file as old | condemns each sound disk that has freed its files since its last stamp, as an idle node does |
| keep the named file until the next stamp | a catalog outage would pin it, and an idle node would need one more stamp |
| rewrite the stamp without the name, just before that file is freed (chosen) | one more small sync on the log's thread, only when the file goes before the next stamp has named another |

A named file with a bad frame still passes, because take-overs already handle damage, and stopping would be worse.

The stamp's file now has one size, since a write and a change of length are two steps. It holds everything twice, so one damaged byte no longer costs a disk its id. A missing file still does: a copy from before the first stamp looks the same.
So does a copy of any age that left the file out. The file and its folder are synced before the catalog hears of a stamp, so no crash removes it, and whatever did may have removed frames too.
To condemn a sound disk costs a repair, or with two of them a stop that `accept-loss` ends. To pass an old one loses commits in silence.

## What no rule can do

A commit is answered once two disks have it. Until some third disk records anything that depends on it, putting those two back leaves every disk in the cluster exactly as if it had never been sent.
No rule can then refuse the one history and serve the other. So the window closes only if the answer waits for a third disk, which [was tried](../../bugs/open/bug-two-old-log-disks-lose-commits.md), and stopped commits beside one dead log node and one stalled disk.
The same holds for as long as the third disks are out of reach or lost: during a catalog outage, with the compute's disk lost too.

Answers have since come to wait for [either of two witnesses](third-witness.md).

## Receipts stay

Receipts report what stamps miss during a catalog outage, so deleting them would have lost reports. Their scenes now use copies whose stamps are current.

The other half of that mechanism has gone. A compute that took over used to keep each untrusted end on its own disk until every other compute had heard of it, which took three fixes: for its restart, for an orderly stop, and for its full disk.
The catalog now records the end as it applies the take-over's `Switch`, so the segment can't be closed without it, and a compute with a receipt asks for it. That deleted a broadcast. The first version also stopped reading the old files, so an upgrade dropped a pending report. A compute now moves them to the catalog at its start.
That alone is not enough, since the compute with the receipt may start first, and dropped it within 4 s. So receipts from an earlier process stay until all computes have been up for a minute, as they used to.
A report comes up to 2 s later than before. A database that has had a blind take-over keeps about 50 bytes for each of its last 16.

## Checks

- The script that first showed the loss, since removed, cut the power right after its ten commits, and had lost them in 30 runs of 30. With stamps and the hurry it got a refusal in 6 runs of 6, unchanged, on a loaded machine. That depends on timing, so its successor, `log_faults::old_disks`, waits for a recorded stamp.
- The log simulator's seeds from 2,000,000,000 put back both disks of a commit. Without the verdict, the 18th seed loses a commit. Without it the episode `two-old-log-disks` fails in 3 seeds of 3.
- The first version left out the rebuild, which reads log disks before any catalog can judge them. Two old ones then passed for whole, and its report was silent. It now compares their stamps with its backup's.
- The cost to commits was not measured.

## One entry for all

Under hot writers, four log nodes' stamps were 16 entries of the catalog's log a second, and each node woke 40 times a second to see whether it was hurried.
A rest now ends at the next multiple of the gap on the cluster's clock, and the leader holds such a stamp for up to 4 ms for the others. A first stamp after a quiet spell, and a hurried one, aren't held.
The tick doesn't move when a stamp is held, so the window's bound grows by those 4 ms at most. Rarer stamps would have saved as much, and widened it.
[ten-hot-writers.md](ten-hot-writers.md) has the cost.
