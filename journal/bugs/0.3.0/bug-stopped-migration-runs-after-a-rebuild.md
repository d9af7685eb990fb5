# A stopped migration ran again after a rebuild

An independent tester found it.

**It showed** when the bucket was copied just before a team stopped a migration. The rebuild called its backup whole, and the migration deleted the rows that the stop had saved.

**Cause.** The list of changes that a backup must hold ended in a catch-all, and nobody had added migrations to it.

**Fix.** Every op is weighed in a match with no catch-all. A migration's start and end must be held, and so must an accepted loss and a note that a token has turned foreign keys off. A retirement needn't, since a rebuild that lacks one only waits.

A rebuild that can't prove its backup whole stops each running migration, and reports it. Pausing them during the hold would have resumed them at the acceptance, unasked, and held up new ones.

**Cost.** A note on two log machines for each of those changes.

**Test.** The scene `old_buckets::a_migration_stays_stopped_though_the_backup_lacks_its_stop`.
