# A suspend waited for a page server that couldn't read the head

A tester saw a suspend hang on a database whose head a rebuild hadn't found. It repeats if that database was awake, and needs no rebuild: losing its compute beside a missing head is enough.

**Cause.** A suspend waits until the row names no compute, and then no page server. But [no take-over ended](../log/bug-take-over-without-a-head-never-ends.md) while the head couldn't be read, and a page server keeps a database whose head is due.
So the call was held for `--hold-ms`, and then gave a 503 that blamed the compute or the uploads.

**Fix.** After 3 s the gateway asks the page server for the database's position, and passes on `DAMAGED`.

**Tests.** `catalog_recovery::headless_take_overs::it_says_so_to_a_suspend_*` and `unreadable_heads::another_team_has_its_room_*`.
