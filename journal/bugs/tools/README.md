# Tests and tools

- [The fault run's checker missed a namesake's cancel](bug-checker-blames-a-namesakes-cancel.md)
- [The checker misread the JavaScript driver's network errors](bug-checker-misreads-the-drivers-network-errors.md)
- [The checker took a refused call for a suspend](bug-checker-takes-a-refused-aging-for-a-suspend.md)
- [The comparison with SQLite looked away from lost transactions](bug-comparison-with-sqlite-skips-lost-transactions.md)
- [The console changed more than its user had](bug-console-changes-more-than-the-user.md)
- [The benchmarks of idle databases sometimes measured residents](bug-idle-benchmarks-measured-residents.md)
- [The scene of late reads raced the leader's verdict](bug-late-reads-scene-races-a-verdict.md)
- [Three tests of restores raced the disk tier](bug-restore-tests-race-the-tier.md)
- [A stored cluster got its store's old port](bug-stored-cluster-gets-its-stores-old-port.md)
- [The test kit took a dying node for a dead one](bug-test-kit-takes-a-dying-node-for-dead.md)
