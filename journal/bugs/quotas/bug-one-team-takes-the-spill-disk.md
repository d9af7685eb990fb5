# One team could take all of a compute's spill disk

Found by reading the limits. Each database could hold 16 GiB there, and 128 MiB even of the last 2 GiB, which is kept for small spills.
So a team with enough databases could fill the disk, and other teams' sorts and large transactions then got `SQLITE_FULL`.

**Cause.** Spilled bytes were counted by database, and not by team.

**Fix.** They are counted by team too. The 128 MiB of the disk's end is now for a whole team, and a database must leave as much free as its team's others hold.
One database alone may still take all but the end, since a `VACUUM` can need that. The refusal names the team's share, where at first it blamed the database's own limit.

**Cost.** A team's databases that spill much at once are refused sooner.

**Tests.** The engine's `shares::a_teams_databases_share_one_part_of_the_end_of_the_disk` and `a_database_must_leave_as_much_of_the_disk_free_as_its_teams_others_hold`.
