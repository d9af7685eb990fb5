# Going back before an upgrade was final left a table unreadable

An independent tester found it. A generated column or an index that called one of the new release's functions, such as `lpad`, gave "unknown function" on the old one.

**Cause.** A schema is a stored format, but nothing tied its functions to the cluster's version.

**Fix.** `NEW_FUNCTIONS` lists them by version. A `CREATE` or `ALTER` that would store a call, and an import whose schema has one, are refused until the cluster uses that version. A test holds a digest of each version's names, so a function that isn't listed fails CI.

**Not chosen.** SQLite's authorizer isn't asked about defaults, or about the bodies of views and triggers as they are made. Registering no such function before its version would also refuse queries, which store nothing.

**Cost.** The check reads tokens, so a type such as `repeat(5)` is refused too, until the upgrade is final.

**Tests.** `no_definition_takes_a_new_function_until_the_upgrade_is_final` and `no_function_has_come_or_gone_without_a_new_version`.
