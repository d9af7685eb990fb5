# Journal

The journal says why Tidewell is built as it is: each problem, the options that were tried with their numbers, the wrong guesses, and the choice. Its entries are of their day. [The manual](../docs/README.md) describes the present.

| folder | holds |
| --- | --- |
| [decisions](decisions/README.md) | one file for each design decision, by area |
| [measurements](measurements/README.md) | benchmarks, runs on many machines, and checks of whole releases |
| [bugs](bugs/README.md) | one file for each bug, with its cause and its fix |

To add an entry, put it in its folder and run `python3 journal/index.py`.

## Twenty decisions that shape the system

| area | decision | the choice |
| --- | --- | --- |
| wakes | [Pages in tree order](decisions/wakes/tree-order.md) | Pages are stored in the order of their B-trees, so that a row and its path lie together |
| | [Signposts](decisions/wakes/signposts.md) | A database's head says where keys lie, so a row through an index takes two rounds to the store |
| | [One store client](decisions/wakes/store-client.md) | Every node hedges, retries and paces its requests to the store in one way |
| | [The disk tier](decisions/wakes/disk-tier.md) | Page servers keep the store's bytes on disk, as a cache whose loss costs only time |
| commits | [The commit path](decisions/commits/commit-path.md) | A commit's cost is in waking threads, so one thread carries it as far as it can |
| | [SQLite on fibers](decisions/commits/fibers.md) | A statement that misses a page suspends only itself |
| | [Writers in line](decisions/commits/lines.md) | One database's writers run back to back, without waiting for each other's syncs |
| | [A third witness](decisions/commits/third-witness.md) | Every answer is on a third disk too, so that an old log disk can't lose it unseen |
| | [Two zones](decisions/commits/commits-in-two-zones.md) | A commit is acknowledged from two zones, where the cluster has three |
| storage | [Checkpoints and history](decisions/storage/checkpoints-and-history.md) | The log becomes layers in the store, from which any recent position can be read |
| | [Branches](decisions/storage/branch-loans.md) | A branch borrows its ancestors' objects, and copies nothing |
| catalog | [The catalog's state](decisions/catalog/catalog-storage.md) | One Raft group keeps a row for each database, off the commit path |
| | [Its backup](decisions/catalog/catalog-backup.md) | The catalog is backed up to the store, and can be rebuilt from that and the log |
| | [Its fence](decisions/catalog/catalog-fence.md) | A restarted catalog shuts out whatever it may have forgotten |
| clients | [A stream lives in its baton](decisions/clients/batons.md) | A client carries its own state, so an idle connection costs the server nothing |
| | [Half transactions](decisions/clients/half-transactions.md) | Where a client could split a transaction, the server refuses and doesn't guess |
| | [Triggers fire only on the server](decisions/clients/triggers-fire-only-on-the-server.md) | A synced copy's triggers write nothing, so a push holds only the program's own writes |
| operations | [Health by links](decisions/operations/link-health.md) | Nodes report on their links to each other, and the catalog's leader judges from those |
| | [The cluster's version](decisions/operations/cluster-version.md) | Messages and formats change behind one number, so two releases can run side by side |
| code | [The simulator](decisions/code/simulator.md) | The code that ships runs on simulated machines, where a seed repeats a failure |
