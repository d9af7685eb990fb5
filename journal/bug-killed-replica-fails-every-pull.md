# A replica that was killed as it saved a pull failed every later one

A trial with the real clients found this.

**Cause.** The client commits frames, and then saves its count. Killed between those, it asks for the same frames again, and got other pages.

**Fix and cost.** [Stops](stops.md).

**Test.** `a_replica_that_died_before_it_saved_its_count_pulls_again`.

**After the history window.** The frames can't be sent again once they have expired. In a database of up to 16 MB, such a replica now [checkpoints before it gets every page](bug-older-replica-behind-the-window.md). A write that only its file had is then erased with no error, since the server can't tell the two apart. `a_replica_that_died_before_it_saved_its_count_returns_after_the_window` failed before.

**Still open.** Each of these has an expected failure.

- *A later token* may not read the frames. A trial build led a replica on without frames whenever it would have got zeros. The killed one recovered. But its request is that of any replica with a new token, so each new token ended two generations. Each of three times, another replica's pull then failed beside its cursor, which it didn't without the change. That is how [writes are lost](bug-replica-loses-writes-beside-a-reader.md).
- *A larger database*, while the generation's last position is still kept. Leading the replica on would send every page to all the others, and `libsql-experimental` [can't take that many](bug-sqlalchemys-replica-stops-after-a-few-writes.md).
