# An erasure that met a suspend dropped that wake's usage

A tester suspected it. With a suspend and an erasure sent within 5 ms of each other, 29 of 60 databases then had their commits go unbilled.

**Cause.** An erasure first reads each compute's meter. One that is suspending answers `NotHere`, and reports its total with the command that ends its claim. The erasure went ahead, so that command was refused.

**Fix.** After that answer the gateway reads the row and asks again, for up to a second.

**Cost.** An erasure, or a look at a database's usage, can take that second if the row names a compute that has restarted. A compute that doesn't answer in time still loses what it hasn't reported, as in a crash.

**Test.** `gateway::usage::an_erasure_that_meets_a_suspend_drops_no_usage`.
