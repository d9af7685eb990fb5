# Resetting a branch

Deleting a preview and branching it again broke its tokens. None of these options was measured.

| option | why not |
| --- | --- |
| Point the row at a new head of its parent's | One id and position would name two states, for caches, replicas and local copies |
| A commit that writes the parent's pages | It costs as much as the database is large, and shares nothing |
| A restore that names another database | Page servers, pins and loans all assume that a database's ancestors never change |
| **A new branch that takes the old one's name and tokens in one command** | Chosen. The id changes, and the old branch goes to the trash, which is a way back |

As with a rename, a compute that still served the old branch would answer under its name. So the command only halts a branch that is awake, and the gateway sends it again. The halt lapses after 5 s, in case that gateway dies.

Tokens are made for the first id of a line of resets. At first the old branch kept that id too, so undeleting it brought back tokens that had been revoked since the reset. It now gets an id that no token has.

A held request at first took the new branch for a namesake: 150 of 11,026 requests got 404 beside 25 resets. The leader now times a name by the id that its tokens are made for, and none of 11,090 did. The stored time of the naming stays the reset's, since a rebuild goes by that.
