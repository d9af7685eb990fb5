# SQL ignored `Tidewell-Database-Id`

A review of the promises found it. They said that the header rules out any other database, but an `INSERT` with an earlier database's id ran on the later one of that name. The promise was narrowed to management calls for a while, which was no fix.

**Cause.** Only management calls read the header.

**Fix.** Every SQL request is held to it, as is each request on a WebSocket whose upgrade had it. Another id gives 404, and a value that is no id gives 400.

**Cost.** One more header is looked for in each request.

**Test.** `names::sql_with_an_id_reaches_no_other_database`, and `gateway/socket.js` for WebSockets.
