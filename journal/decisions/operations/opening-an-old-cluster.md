# An old cluster is raised to version 8 as it opens

The code is `load` in `crates/libraries/node/src/version.rs`, and `ensure_version` in `crates/roles/catalog/src/leader/upgrade.rs`.

## Problem

About 45 places in the roles asked whether the cluster had reached version 7 or 8, and each kept an older way of working beside the present one. They served only programs from before 0.3.0.
They also misled in a new cluster: a node on a new folder knows no version until its first heartbeat is answered, and took the old way until then.
But a cluster of version 6 or 7 may still be on disk, and it must open whole.

## Options

| option | verdict |
| --- | --- |
| refuse such a cluster, and have the operator pass through 0.3.0 | Not chosen. A stored format would no longer open |
| have the leader take the two steps of `finalize` by itself | Not chosen. The second step waits for every node that isn't retired, so one dead node would keep the cluster from opening. It also needs heartbeats answered and the backup kept at the old version, and so needs some of the gates |
| raise the version in memory, and write the folder when the leader says so | Not chosen. A node that was upgraded by mistake could go back. But a member gets Raft's entries before any heartbeat is answered, so its folder could hold newer data than it admits to |
| each node raises its own folder as it starts, and the leader raises the table in one step | Chosen |

## Invariants

1. **A folder refuses older programs before it gets newer data.** A node whose folder records less than 8 writes 8 there, and syncs it, before it opens anything else or has a network. On a full disk it waits.
2. **No link joins this release to a program that works at version 6 or 7.** The greeting says that the release needs version 8. Both ends refuse a peer that doesn't know 8, or whose folder has less in use. Older programs make that check too, since the greeting never changes.
3. **No leader of this release answers at less than 8.** It proposes the raise after the fence or the rebuild, and before it exists as a leader for any call or heartbeat. A later leader repeats a raise that was cut short.
4. **A replay does what the first run did.** The raise is an entry of the log. Every choice in `apply` still goes by the table's version, so entries before it keep their old effects.

## Why one step is enough

`finalize` has two steps so that no node gets newer data while its folder would still admit an older program. Invariants 1 and 2 give that for each node separately: only a raised folder can be reached. The raise waits for no node that is down, because that can come back only by raising its own. The restart gate still waits for members and log nodes, as after any power cut.

What remains is version 8's code on version 7's data. Release 0.3.0 had to handle that too: finalize, and cut the power the moment after. Every row, segment and object may then be from before, with no anchor, no receipt on a page server and no secret beside a key.
Two things differ from that history:

- The fence runs before the raise, and may mark a row or list a segment from a later position. Both were held back only because an old program couldn't read them, and their commands apply at any version. The raise comes second so that no entry is added to a log that may be behind, before the fence has judged it.
- Entries that an old program applied and never backed up go up in a piece with verdicts, and have none. A piece of the old kind is read as just that.

An operator may restart the nodes one by one by mistake. The two releases then form a partition, which the log and the catalog already survive. The side with most catalog members leads, and the message in each node's log says what to do.

## What each event does to it

| event | effect |
| --- | --- |
| a restore | None. It reads heads and records, whose readers all stay |
| a rebuild from an old backup | The backup is replayed at its own version, and the raise follows. Epochs always follow the clock and rows always get a salt, which used to be the reason for such a recovery to finalize |
| a fail-over | The next leader finds the table raised, or raises it |
| an erasure | One that is under way goes on, and now notes silent nodes at once |
| a token | All keep working. The leader records the first secrets before it answers any read of a keyring, as after `finalize`. A running migration's stored grant is read in either form |
| a budget | None. Budgets begin at version 9, which still waits for `finalize` |

## What it costs

- A node that has started on this release can't go back to 0.2.0. It can go back to 0.3.0, whose leader then takes the folder's 8 for a finished upgrade.
- The backup doesn't get the raise in a piece that 0.2.0 can read. So 0.2.0, told to rebuild on empty folders from a migrated bucket, would see a gap where it used to stop. Keeping that would mean writing the old kind of piece only for an old program.

## Tests

`old_clusters` in the simulator's scenes opens clusters of both versions through power cuts, with nodes down, from a backup, and beside a cluster that still runs. Their old nodes are this release, told to claim less, so they test the raise and not the old formats.
`every_stored_cluster_opens` has the real bytes, two archives of them at version 7. `local_copies::formula` has the replicas that such clusters served.

## Second reader

The argument holds against the code, and [on real processes](../../measurements/old-clusters-and-helpers-tested.md). No deleted gate chose how old data is read: each chose what to send or store, or waited for a finished upgrade. The readers of old pieces, grants, marks and formulas remain.
The rebuild that used to finalize did so only below version 8, so one from version 8 keeps the way back to 0.3.0, as it did.

Three things were missing here.

- Invariant 1 covers only a folder that records a version. One that records none learns it from the leader, as a new folder does. A cluster with none at all opens at version 9, and so can't go back to 0.3.0 either.
- One raised folder that returns to 0.3.0 raises that whole cluster at once, without the first step. By reading, a node that still ran 0.2.0 would then end. The manual now says so.
- The manual's SIGKILL makes each awake database's take-over blind, and a replica that is numbered by formula can't outlast that. It gets `START_AFRESH`, as after a power cut under 0.3.0 at version 7. An idle database's replica goes on, so the manual now waits for that.
