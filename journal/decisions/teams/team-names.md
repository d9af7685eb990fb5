# Names within a team

A second team's `main` got 409, which stops any application that comes from Turso. Names had to become a team's, while every URL kept its meaning. That includes the admin's `/db/main/`, which names no team.

## Options

None was measured: they differ in what can go wrong, not in speed.

| option | why not |
| --- | --- |
| A pair of team and name in every message, and the admin must name the team | It breaks the admin's URLs. Stored commands would also need a switch, or a creation that was refused would succeed when its log is applied again |
| The admin's plain name works while only one team has it | Any team could break an operator's script by creating a name. After a deletion the name would pass to another team's live database, and a repeated `DELETE` would take that too |
| Host names as aliases that are unique in the cluster | Another key for each database, and `a-b` in `c` would still block `a` in `b-c` |
| **A row's name stays unique, and ends in `.TEAM` if another had it first** | Chosen |

The catalog already had a key for each team and name, so a database gains no key, and no table is migrated. One that came second stores its team's name twice more, at most 128 bytes.
With a name, a team and a group of 63 characters each, such a database has 916 bytes of keys and values after its first upload, with one hour of usage and a short key for its head.
Messages, reports and the console go on with one string. A gateway always asks for `NAME.TEAM`, and old commands never did, so they keep their verdicts with no switch.

A host needs no alias, since every token but the admin's says its team. What is left is `shop` beside `shop-red` within the team `red`. Trying one and then the other
would let a cached route and the catalog disagree once the second was created, so the catalog refuses the pair. For pairs that exist already, a team's own token takes the whole label first, as it did.
A compute can't know of such a pair, so without the catalog it doesn't answer that token's question about `shop-red`.
The Platform API at first gave `shop-red` as the host of such a `shop`, where the team's token wrote to the other database. It now gives `shop`, which every token reads alike. Refusing the shared host would have stopped programs that use it today.

## Hosts with two readings

The admin's token has no team, so at `shop-red` it reached any team's database of that whole name, though that is the host of `red`'s `shop`.

| option | why not |
| --- | --- |
| Deny the plain form to a name that ends in another team's | It misses teams made later, and takes the admin's URL from a database that is undeleted |
| Prefer `red`'s `shop` | `red` could draw an old program's writes to itself by creating `shop` |
| Prefer the older database | `blue` could wait at a host that `red` will get |
| Refuse only while both exist | Either team could break a host that works, by creating a name |
| **Refuse a label that ends in another team's name, whatever that team has** | Chosen. Only the admin names teams. It does stop an old URL whose name happens to end so |

The gateway marks a name that it read from a host, and the catalog refuses it in the look-up that a wake makes anyway. A compute knows no teams, so it can't check a cached route for this.
The admin's route to a hyphenated host therefore lasts 250 ms, and without the catalog it leads only to the database that the catalog last named. The same mark refuses an old pair's shared host to scoped tokens, which no release had.

## Renaming

A gateway's cached route is checked only by the compute. If the name were free at once, a primary that hadn't heard would take the writes meant for the next database of that name.
Suspending first and then renaming loses the race to any busy client. Deleting and undeleting leaves the database in the trash if the gateway dies between them.
So the row records its next name, the leader stops its computes as for a deletion, and the command that makes it idle also renames it.

## Deleting a team

Its name is never used again. Tombstones, hours of usage and the audit log are all filed by that name, and a later team would inherit them, and its host names.
