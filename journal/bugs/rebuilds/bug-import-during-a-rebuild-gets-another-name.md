# An import that a rebuild overtook got another name

An independent test of the operator's tools found it.

**It showed** as an import, branch or copy that got 201, though its name gave 404 and the database was `recovered-ID`, with no team.

**Cause.** The rebuild made a row of the objects. The gateway's `Create` then found a live row of that id, and took it for the work of its own first copy.

**Fix.** When a `Create` meets such a row, the leader proposes a new op, `Christen`. That gives the row its name, team and settings, with the usual checks, if
it is asleep and at the position that was to be created. Otherwise the call fails. `Create` itself is unchanged, since stored logs are replayed.

**Cost.** An older release can't read a log that holds the op.

**Test.** `catalog_recovery::names::an_import_that_a_rebuild_overtakes_gets_its_name_and_team`.
