# Screens, `follow` and HTTP/2, tested by a second reader

These ran against a development build of be338fb2, on a saturated machine. So the times are rough. The clients were Node's `http2`, curl and Chromium.

## What didn't hold

Both are fixed, the first up to a limit.

- [Cancelled requests made a browser's write run twice.](../bugs/clients/bug-cancelled-requests-double-a-browsers-write.md)
- [Waiting imports stopped a connection for 20 s.](../bugs/clients/bug-waiting-imports-stop-a-connection.md)

## What held

| tried | result |
| --- | --- |
| a shape of each of four kinds of table with 24,000 rows, under random transactions that change keys, refill the table or span several reads | each of 347 answers left the screen equal to its `SELECT` at a commit. No row was inserted twice, or changed while absent |
| `follow --once` into one folder with tokens of four reaches, between writes, renames, deletions and blocks | in 234 runs, status 0 always meant that the files equalled the databases. Only a block gave another status |
| a new token with an older cursor, with that cursor unsigned, or with another's signature | all 100 calls got 410 |
| a waiting write or `BEGIN IMMEDIATE` whose stream is reset, or whose connection closes | it was dropped, and the next writer didn't wait |
| a reset during an endless statement in a transaction | the `COMMIT` behind it didn't run. The next writer waited 21 s, as after a hang-up in HTTP/1.1 |
| a pipeline and two imports with no stated length, reset before their end | nothing ran, and no database was made |
| a token revoked during a dump and an export | curl failed in both protocols |
| SIGTERM under eight writers and ten polls on one connection | all 251 writes succeeded and were stored once, and each poll got 200 |
| 400 answers of 1 MB that nobody reads | about half got 429 in both protocols, and their places were freed at the close. In one run of four over HTTP/2, 100 got status 500. Their bodies weren't kept, and the manual gives that status to an answer that finds no room |
| a body of 40 MB, with a good token and a bad one | 413 and 401 arrived, and the connection went on |
| names by host, and a WebSocket from a page that uses HTTP/2 | both worked |
| the controls of the first testers' eleven scripts | all passed |

A stopping gateway cut a slow dump after 6 s. Node's `http2` showed that in `rstCode`, and raised no error.

## Not tried

Go, Deno and proxies that speak HTTP/2 to a gateway, a slow link, and a gateway with no place free. There, a connection whose first place is still a stranger's can be cut off together with its other requests.
