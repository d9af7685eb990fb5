# Drizzle's `migrate()` with nothing to do stopped every cascade under its token

An independent tester found it. An application's second start broke its deletions.

**Cause.** The driver closed a stream whose keys were off and which had written nothing. The server takes that for a program that believes keys to be off, and guards its token.

**Fix.** `migrate` ends with `ROLLBACK` and `PRAGMA foreign_keys=on`, whatever has happened.

**Test.** "a migration that writes nothing leaves cascades working" in `clients/driver-js/driver.js`.
