# A rebuild lost acknowledged teams and settings

It was a limit in the manual.

**It showed** as changes of the last second, or of a whole outage of the store, that a rebuild undid without a word. A lost `delete_protection` or a longer
`history_ms` could then lose data.

**Cause.** Only revocations and deletions waited for the backup.

**Fix.** A new team, a quota and a change of settings wait for it too, and are replayed from beyond a gap. So does the creation of a database that is protected,
or has a longer window than the default. Other creations don't, since they must work while the store is down. One that loses its name is reported, as before,
and its default settings keep no less than its own did.

**Cost.** Those calls take a write to the store longer, and get `OUTCOME_UNKNOWN` while it takes none, though they take effect. A team's first token then has to
be asked for.

**Test.** `catalog_recovery::names::settings_and_teams_are_acknowledged_only_once_they_are_backed_up`.

**An older script.** A tester's script for [a restore that races an upload](../../decisions/catalog/catalog-backup.md) shortens a window while the store holds every write, and expects 200. That answer is now `OUTCOME_UNKNOWN`, since 200 would
acknowledge a change that a rebuild can lose. The change still takes effect at once. With the script reading the new window back instead, all eight of its databases were whole after the rebuild.
`rebuilds::a_head_that_gave_up_needed_history_is_passed_over` checks the same without a race.
