# A push reached a later database of the name

A developer found it while carrying marks across a reset. A database was deleted and made again. A copy with a team's token then pushed all its old writes into the new one.

**Cause.** A push names no database, and a copy that finds no mark sends everything.

**Fix.** When a copy's read finds no mark, the gateway reads the marks of each trashed database of that name. If one has the copy's, it answers `START_AFRESH`. That needs no command or format. Copying the marks at creation would have put a read on every creation, and been bounded by the row.

Once the old database is erased, nothing tells the copy from a new one: both have no mark, and may be at generation 0. With both clients, a proxy recorded the same requests from each, but for the client's name. A fix would keep part of an erased database for ever.

**Cost.** A copy's first push lists the trash, and reads the schema and marks of each namesake in it.

**Test.** `a_push_reaches_no_later_database_of_the_name`. `a_push_reaches_no_later_database_of_an_erased_ones_name` is expected to fail.

## Why it is a limit

A push has its token, its client's name, a mark and its changes. A pull has the copy's revision, which names the database, but no client's name. So the server never learns which database a client began with. An old copy and a new one with the same writes send the same push, and any rule either stores both or refuses both. These rules refuse both, and each lost:

| rule | why not |
| --- | --- |
| only a database's own token pushes | It was written, in the commit "Let only a database's own token push", and taken back. It stops every program that pushes with the admin's token, and every browser with a token from a JWKS, though most never use a name twice. An application that fetches its copies' tokens by the database's name would also give the old copy the new token |
| no first push to a database that has served no pull | The first new copy's pull lets every old copy in |
| no first push by such a token under a name that an erased database has had | The catalog would keep each erased name for ever, and it has none of the earlier ones. Each new copy of that name would be refused for good, as after any test that erases its database and makes it again |
| no push by a token that is older than the database | The admin's is older than all, and signed ones are renewed |

Since 0.5.0 the admin's token can't push either, which takes the first rule but for self-signed tokens. Those are what is left. A claim that names the database's id would close that too, and is a new feature.

Otherwise a cure needs the client to send its revision with a push. `a_push_reaches_no_later_database_of_an_erased_ones_name` and `nor_one_whose_mark_has_no_receipt` stay as expected failures.
