# A refused call took effect in a rebuild

Found by reading the guards on commands.

**It showed** when a team's token was revoked while its creations were on their way, and the backup later had a gap before them. The rebuild made the databases that had been refused. It did the same if a quota that was set in the gap had refused them.

**Cause.** The backup held what was proposed. Beyond a gap a command is judged again, by a table that lacks the gap.

**A first fix** had each member remember which commands their guards refused, and leave those out of the backup. A restart forgot them. Nor could it cover other refusals, some of which change the table.

**Fix.** Each member keeps the verdicts on the entries in its log, and flushes them with its table. A piece of the backup lists the ops that were refused, and none of those is replayed beyond a gap.

**Cost.** A few bytes for each refusal, and 18 for each decision on a database, until the log is cut. Pieces have the list from version 8 on, so those from before an upgrade are judged as before.

**Tests.** The scenes `misled_rebuilds::a_call_that_its_guard_refused_stays_undone_beyond_a_gap` and `lost_decisions::refused_calls_stay_undone_beyond_a_gap`, which restarts every member before the backup has the call.
