# Nodes, drains and wakes

- [The autoscaler removed computes that were short of CPU](bug-autoscaler-removes-computes-that-are-short-of-cpu.md)
- [A compute that lost full packets kept its work](bug-compute-that-loses-large-packets-keeps-its-work.md)
- [A crashed compute could not say which database it had worked for](bug-crashed-compute-cannot-report.md)
- [A dialer took any role for the node that it wanted](bug-dialer-takes-any-role.md)
- [A drain failed long requests](bug-drain-fails-long-requests.md)
- [A drain never ended while kept streams were busy](bug-drain-never-ends-under-short-requests.md)
- [A drained node showed no databases before it could be stopped](bug-drained-node-shows-no-databases-too-soon.md)
- [A compute whose folder was emptied could no longer spill](bug-emptied-compute-folder-fails-until-restart.md)
- [A hiccup of half a second moved a compute's warm writers](bug-hiccup-moves-warm-writers.md)
- [Hot writers stayed on a full compute](bug-hot-writers-stay-on-a-full-compute.md)
- [A gateway ended when it started on a new, full disk](bug-new-folder-on-a-full-disk.md)
- [A new node took the cluster for one of 0.3.0](bug-new-node-takes-the-cluster-for-an-old-one.md)
- [Restarting a drained compute left writes in doubt](bug-restart-of-a-drained-compute-leaves-writes-in-doubt.md)
- [A restarted compute was given a write, and lost it at once](bug-restarted-compute-loses-its-first-write.md)
- [SIGTERM of a compute left writes in doubt](bug-sigterm-leaves-writes-in-doubt.md)
- [SIGTERM of the only compute left writes in doubt](bug-sigterm-of-the-only-compute-leaves-writes-in-doubt.md)
- [One silent node used up all tries for detours](bug-silent-node-uses-up-the-detours.md)
- [A slow compute was sometimes found late](bug-slow-compute-is-found-late.md)
- [A segment never returned to a zone that had been slow](bug-slow-zone-is-never-returned-to.md)
- [A stopped compute could blame a database](bug-stopped-compute-blames-a-database.md)
- [The checker took a documented error for a breach](bug-suspend-interrupt-is-called-a-breach.md)
- [Unknown fields in a query were ignored](bug-unknown-query-fields-are-ignored.md)
- [A link that was turned back as unreachable took no detour](bug-unreachable-link-takes-no-detour.md)
- [After an upgrade of the C library, a node could not start again in place](bug-upgrade-of-libc-stops-a-restart.md)
- [Refused wakes were told to return too soon](bug-wake-refusals-give-too-short-a-hint.md)
- [Wakes were slow after a node died in a storm](bug-wakes-are-slow-after-a-death-in-a-storm.md)
- [Wakes left their footholds for a link that had lately been slow](bug-wakes-leave-their-footholds-for-a-slow-link.md)
