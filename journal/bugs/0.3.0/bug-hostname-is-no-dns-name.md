# A `Hostname` was no DNS name

**Found by** an independent tester. A long name got a first label of 65 bytes, and `-a` got one that starts with a hyphen.

**Cause.** Two names were joined without a look at the result.

**Fix.** The label is the first of `NAME-TEAM` and `NAME` that is valid and leads to the database. If neither can, the Platform API refuses the creation before it makes anything.

**Cost.** None.

**Test.** `isolation::team_names::a_new_databases_hostname_is_a_dns_name_that_reaches_it`.
