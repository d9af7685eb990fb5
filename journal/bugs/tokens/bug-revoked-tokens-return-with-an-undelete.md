# A team's revocation missed its trash

Found by an independent test of teams and limits. A database's token worked again after the database was deleted, its team's
tokens were revoked, and it was undeleted.

**Cause.** The revocation visited the databases that held a name, a page at a time.

**Fix.** It reads the ids of all of the team's databases, with those in the trash, in one read of the catalog, and revokes by id.
A second listing of the trash would have missed one that moved between two pages.

**Cost.** That read holds the table for as long as it takes to scan the team's keys.

**Test.** `isolation::tokens::a_teams_revocation_covers_its_trash_unless_database_tokens_are_kept`.
