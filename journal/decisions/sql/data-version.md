# A stream's `data_version`

SQLite's `PRAGMA data_version` counts the times that a connection found the file changed by another. Streams take pooled connections in turn,
and the writer usually had the very connection that the watcher gets next. So the number stood still while other streams committed.

| option | why not, or why |
| --- | --- |
| Give the position | It moves for the stream's own commits, so a cache that is cleared on each change would be cleared by its own writes |
| Keep the last answer and its position in the baton, and add one when the position differs | A large cursor's baton leaves before its statements have run. The new answer would be forgotten and given again after the next commit, which hides that commit |
| The position, less the stream's own commits | Chosen. Reading changes no state, and a new stream for each poll works too |

The count of own commits travels in the baton. If some are forgotten, as with an early baton or an unanswered request, the number moves once without
cause, which costs an application one reload. Counting a commit that was then lost would hide the commit that took its position, so a request
whose commits are in doubt counts none.

FTS5 asks the same PRAGMA internally, to learn whether its connection's cache is stale, and needs the connection's number. So the authorizer can't
be what replaces it. The engine recognizes a user's PRAGMA by its text, and registers a `pragma_data_version` table of its own, which SQLite prefers to the one that it would make.
