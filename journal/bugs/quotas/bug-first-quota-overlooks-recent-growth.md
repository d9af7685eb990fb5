# A first quota overlooked recent growth

Found by an independent test of teams and limits. A team with 18 MiB not yet uploaded was given 20 MiB, and grew to 37.5.

**Cause.** Under no quota a primary reserves nothing, so the catalog knew only the uploaded sizes.

**Fix.** A new command, `Settle`, records a database's size whatever the quota. A primary sends it when it hears of a quota, and
the gateway does for a database that is suspending.

**Cost.** A new command in the catalog's log.

**Test.** `isolation::quotas::a_first_quota_counts_what_has_yet_to_be_uploaded`.
