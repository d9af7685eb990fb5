# A late replica erased another's local write

An independent tester found it. When a replica returned from behind the window, another lost a write that only its own file had, with no error. Its pull used to fail. The late replica lost its own in the same way.

**Cause.** [The cure for late replicas](../0.3.0/bug-older-replica-behind-the-window.md) led all of their generation on without frames. Only a frame shows up such a write, which [never reaches the server](../0.3.0/bug-clients-that-no-answer-can-help.md) either way.

**Fix.** A replica in a void generation first gets whatever legs can still be sent. Only a generation's start can be void, so a later stop is still believed.

And a late replica is led on only if every page wouldn't fit in its WAL. It used to be led on also in case it had been killed before it saved its count. That replica sends the same request as one with a local write, so that part is undone: an error is better than a silent loss.

**Cost.** Replicas of a void generation get up to 16 MB of frames before every page. [A killed replica](bug-killed-replica-fails-every-pull.md) that returns after the window fails until its files are deleted.

**Still open.** A late replica loses its own local write in silence if its WAL is nearly full, or if its generation's end has expired or its token may not read that. With a full WAL, its request is that of `libsql-experimental`, which fails for good unless it checkpoints first. The source of 0.9.10 and 0.10.0 has the same path, batch and header. A frame that only probes would have to be a commit, since the client asserts that at an end, and the size of the database that it must name has expired with the stop.

**Tests.** `a_late_return_hides_no_local_write` and `a_return_with_a_nearly_full_wal_hides_no_local_write_of_another_replica`, which failed before. `nor_does_it_hide_its_own` is expected to fail.
