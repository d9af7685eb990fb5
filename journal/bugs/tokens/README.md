# Tokens, names and the audit log

- [The audit log filed calls under the wrong team](bug-audit-log-files-calls-under-the-wrong-team.md)
- [The audit log missed attempts by tokens that manage nothing](bug-audit-misses-narrow-tokens.md)
- [A commit after a read-only token was called aborted](bug-commit-after-a-read-only-token-is-called-aborted.md)
- [A held request reached an undeleted namesake](bug-held-request-reaches-an-undeleted-namesake.md)
- [Calls on nodes escaped the audit log](bug-node-calls-escape-the-audit-log.md)
- [A token for previews read a parent that had `block_reads`](bug-preview-reads-past-block-reads.md)
- [A draft on a preview barred a migration's name](bug-previews-draft-bars-a-migration.md)
- [A preview's migration replaced production's](bug-previews-migration-replaces-productions.md)
- [A read-only token ended a writer's transaction](bug-read-only-token-ends-a-writers-transaction.md)
- [A read-only token turned off other streams' constraints](bug-read-only-token-turns-off-constraints.md)
- [`resume` took the wrong one of two migrations with one name](bug-resume-takes-the-wrong-namesake.md)
- [A revocation returned while a compute could still serve the token](bug-revocation-returns-before-a-lease-ends.md)
- [A revoked token's socket spent its team's budget](bug-revoked-socket-spends-the-budget.md)
- [A team's revocation missed its trash](bug-revoked-tokens-return-with-an-undelete.md)
- [A revoked token's transaction lived on](bug-revoked-tokens-transaction-lives-on.md)
- [A token for a prefix couldn't cancel its own database's statement](bug-scoped-token-cannot-cancel.md)
- [A small request was dated from its last byte](bug-slow-request-reaches-a-new-namesake.md)
- [SQL ignored `Tidewell-Database-Id`](bug-sql-ignores-the-database-id.md)
- [A remembered route followed a database to its new name](bug-stale-route-writes-to-a-renamed-database.md)
