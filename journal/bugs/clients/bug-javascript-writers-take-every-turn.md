# Over 20 transactions deadlocked in the JavaScript driver

An independent tester found it. Of 40 that each read once through their client, 20 failed after 30 s.

**Cause.** Calls that waited for the write lock held all 20 turns, and the lock's holder waited for one.

**Fix.** Queries have 20 turns of their own. Dropping the limit would have let one `Promise.all` open thousands of sockets.

**Test.** "writes that wait for the lock leave room for its holder's queries" in `clients/driver-js/driver.js`, and `twins.js`.
