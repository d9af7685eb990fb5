# Migrations of one name

Preview jobs run production's files. With one record for each name, [a preview's run replaced production's](../../bugs/tokens/bug-previews-migration-replaces-productions.md).

| option | why not |
| --- | --- |
| refuse a name that another token has used | previews must run the same files |
| `resume` runs every record of the name | a preview's failed draft would fail production's `resume`, and a team runs one at a time |
| count the 20 apart only for all scoped tokens together | a preview would push out a deployment that has a group's token |
| 20 for each token, with no total | 1,000 tokens could keep 1.3 GB of scripts in the catalog |
| **a record for each name and selection, 20 for each reach, 60 in all** | chosen |

These were judged by reasoning, and none was timed. A name means the records of the caller's own reach first. Where `resume` would have to guess among finished ones, or among stopped ones, it refuses. A narrow token replaces only the records of its own reach.

## Why the change to the catalog is safe

`StartWithin` is sent only at version 10. It has the same conditions as `Start`: the round is current, and nothing runs. So rounds, marks and newcomers are as they were, and a migration's promise rests on those and on each database's own record. Only the choice of finished records to drop differs, and that depends on the table alone.
The running migration is still the last in the overview. `Start` does to an older table exactly what it did, since each slot there is a bare name of the empty reach.
`each_reach_keeps_its_own_latest_and_the_fullest_gives_way` sends repeats and late copies, and the simulator's workload `migrations` uses the new command under faults.
