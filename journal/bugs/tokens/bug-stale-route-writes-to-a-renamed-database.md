# A remembered route followed a database to its new name

Found by an independent test of clients' records under faults. After `shop` was deleted, undeleted as `old-shop` and made anew, a
second gateway put 20 of 20 acknowledged writes for `shop` into `old-shop`.

**Cause.** A gateway keeps name -> (id, compute) until a compute answers `NotHere`, and the compute checked only the id.

**Fix.** A client's request carries the name that it came by and the time at which the database got it. The compute compares both,
on primaries and replicas. The name alone is not enough, since a database can give it up and get it back. An undelete under
another name waits until the computes have stopped, so no compute knows one database by two names.

**Cost.** A short string in each request between nodes.

**Test.** `isolation::names::a_remembered_route_does_not_follow_a_database_to_its_new_name`.
