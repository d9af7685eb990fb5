# Clocks

- [A node trusted its own clock until its first reading](bug-clock-is-trusted-before-its-first-reading.md)
- [A second member's fast clock moved the whole cluster](bug-clock-of-a-second-member-moves-the-cluster.md)
- [One member's fast clock spread after a restart](bug-clock-of-one-member-spreads-after-a-restart.md)
- [A starting node followed the clock of its only listed member](bug-clock-of-the-only-listed-member.md)
- [A step of the leader's clock erased deleted databases](bug-clock-step-erases-deleted-databases.md)
- [A step of a page server's clock expired history](bug-clock-step-expires-history.md)
- [A step of the clock made a live database seem new](bug-clock-step-hides-a-live-database.md)
- [A step of a compute's clock misdated all later commits](bug-clock-step-misdates-later-commits.md)
- [A step of the clock revived the refusals](bug-clock-step-revives-the-refusals.md)
- [A commit that waited was dated before its wait](bug-large-commit-is-dated-early.md)
- [Members that restarted with a fast clock emptied the trash](bug-members-that-restart-fast-empty-the-trash.md)
- [A past time meant two commits while a large one waited for the log](bug-past-time-means-two-commits.md)
- [One member's slow clock spread after a restart](bug-slow-clock-of-one-member-spreads-after-a-restart.md)
