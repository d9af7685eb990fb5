# A push reached a later database of the name

A developer found it while carrying marks across a reset. A database was deleted and made again. A copy with a team's token then pushed all its old writes into the new one.

**Cause.** A push names no database, and a copy that finds no mark sends everything.

**Fix.** When a copy's read finds no mark, the gateway reads the marks of each trashed database of that name. If one has the copy's, it answers `START_AFRESH`. That needs no command or format. Copying the marks at creation would have put a read on every creation, and been bounded by the row.

Once the old database is erased, nothing tells the copy from a new one: both have no mark, and may be at generation 0. With both clients, a proxy recorded the same requests from each, but for the client's name. A fix would keep part of an erased database for ever.

**Cost.** A copy's first push lists the trash, and reads the schema and marks of each namesake in it.

**Test.** `a_push_reaches_no_later_database_of_the_name`. `a_push_reaches_no_later_database_of_an_erased_ones_name` is expected to fail.

## In 0.4.0

**Only a database's own token pushes.** The search can't see an erased database, a mark with no receipt, or a copy that has never pushed. A team's token was refused first. The admin's and a signed one also open a database by its name, so they are refused too. That costs a team which signs its own tokens a call for each database that is pushed to.

A record of erased names would have kept those tokens for names that were never used before. It lost on paper: it grows for ever, keeps part of an erased database, and knows nothing of earlier erasures.

What is left is an application that gives an old copy the later database's token. The requests are then those of a new copy, token included, so no server can tell. The tests above now do that, and `only_a_databases_own_token_pushes` has the refusal.
