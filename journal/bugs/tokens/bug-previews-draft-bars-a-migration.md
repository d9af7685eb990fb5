# A draft on a preview barred a migration's name

An independent tester found it. Once a preview had run a draft, the corrected file got `NAME_TAKEN` on the tenants, and on the preview after a reset.

**Cause.** The check compared digests, and never the databases.

**Fix.** It looks only at the caller's own migrations, and refuses only if a database that both select is older than the first one's start. Any other is left to its own record.

**What was rejected.** Without any check, a changed script would reach the databases that lack the first one before another refused it.

**Test.** `gateway::preview_tokens::a_previews_draft_bars_no_corrected_script`.
