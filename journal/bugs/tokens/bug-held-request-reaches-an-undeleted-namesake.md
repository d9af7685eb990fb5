# A held request reached an undeleted namesake

Found by an independent test of clients' records under faults. A `DELETE FROM orders` whose body was slow emptied an older `shop`
that had been undeleted meanwhile.

**Cause.** The gateway dated a name by the time inside the database's id, and an undeleted database has an old id.

**Fix.** The catalog keeps the time of an undelete under a key of its own, and its leader times every naming. Each lookup says how
long the database has had its name.

**Cost.** One key for each database that has been undeleted.

**Test.** `isolation::names::a_held_request_does_not_reach_an_undeleted_namesake`.
