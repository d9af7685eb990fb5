# A suspend waited for a page server that couldn't read the head

A tester saw a suspend hang on a database whose head a rebuild hadn't found. Four scripted attempts didn't repeat that, and reading found this way to it.

**Cause.** A suspend waits until the page server lets go. That keeps a database whose head is due, for as long as it can't read the head. So the call was held for `--hold-ms`, and then gave a 503 that blamed uploads.

**Fix.** After 3 s the gateway asks the page server for the database's position, and passes on `DAMAGED`.

**Test.** `catalog_recovery::unreadable_heads::another_team_has_its_room_*`.
