# An awake database still needs the catalog for some clients

Open. Found by comparing the manual with the promises.

**How it shows.** Without the catalog, a team's token stops working after 4 s, and a gateway that restarts reaches no database.

**Cause.** A node that hears nothing can't tell an outage from a revocation that it has missed, so it trusts a team's token only for a lease. A gateway keeps no list of the computes on its disk.

**What was tried.** Nothing yet for these two cases. A gateway that stays up now [finds awake databases](bug-awake-database-unreachable-without-catalog.md) by asking the computes.

**Test.** `known-issues/awake_database_needs_the_catalog.py` is expected to fail.
