# A revoked token got a pull that had waited

An independent tester revoked a token while its pull waited for the store, and it got the whole database.

**Cause.** Only spooled answers checked the token again.

**Fix.** Every answer's chunks pass one check, in `rights.rs`. It now also holds every token to `block_reads`.

**Cost.** A read of the catalog for each answer with pages, and for each megabyte.

**Test.** `a_small_pull_that_has_waited_for_its_pages_is_checked_again`.
