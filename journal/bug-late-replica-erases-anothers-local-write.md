# A late replica erases another's local write (open)

An independent tester found it. When a replica returns from behind the window, another loses a write that only its own file has, with no error. Its pull used to fail.

**Cause.** [The cure for late replicas](bug-older-replica-behind-the-window.md) sends every page to all of their generation. Such a write [never reaches the server](bug-clients-that-no-answer-can-help.md) either way. No fix has been tried.

**Test.** `known-issues/late_replica_erases_anothers_local_write.py` is expected to fail.
