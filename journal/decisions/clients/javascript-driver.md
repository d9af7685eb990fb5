# A driver of our own for JavaScript

The known issues listed a dozen defects inside published JavaScript clients that no server can see. A wrapper around Turso's serverless driver guarded one use, and could do nothing for an ORM. So the project now has a driver: `clients/tidewell-js`.

## Invariants

- SQL and values reach the server unchanged.
- No statement of a transaction runs outside it. Each is sent as a step that runs only while a transaction is open, a script is sent only into a transaction that the last answer showed open, and one lost answer ends the transaction.
- Only a refused request or a lone `COMMIT` is sent again.

A fail-over or a restore aborts a transaction, and the program is told. A reset or a rotation of secrets ends the baton that carries the client's settings, which the driver then makes again. A revoked token and a spent quota are ordinary errors.

## Choices

**The interface of `@libsql/client`.** Drizzle, Prisma, Kysely, Payload and better-auth import that package, so npm's `overrides` moves them all with no adapter. That client's own suite was run once against the driver. 157 of its 168 tests passed. Nine of the others wanted the errors of a local file to be instances of our class, one a `Request` for its custom `fetch`, and one a value in a message. All three were then changed, and the suite was not run again.

**JavaScript with checked types, and no build.** A build step would break programs that install the folder by its path, as 0.3.0's manual told them to. One ES module serves CommonJS too, from Node.js 20.19.

**Numbers stay reals.** Sending whole numbers as integers is what a newcomer expects. But under an existing program it would silently turn `price / ?` into an integer division, and make look-ups miss text that was stored as `5.0`. The dialect for Knex does send integers, as Knex's own driver for SQLite does.

**How a PRAGMA holds.** One stream for the whole client would make its calls take turns. Repeating the settings in front of each request fails too: the server takes `foreign_keys = OFF` before a read and a close for a lost setting, and guards the token. So the client keeps one baton that has its settings, and starts every stream from it.

**Local files** go to libSQL's client, if that is installed under another name.

## Speed

Medians in ms, in turn in one process, on loopback beside a release build of 0.3.0. The machine was busy, so trust the ratios.

| | this driver | `@libsql/client` 0.18.0 |
| --- | --- | --- |
| loading the module | 18 | 110 |
| one row | 1.57 | 1.84 |
| three inserts and a commit | 4.9 | 6.1 |
| a batch of 1,000 inserts | 13 | 17 |
| reading 50,000 rows | 307 | 441 |
| sending a blob of 4 MB | 77 | 64 |
| reading one | 56 | 94 |

The first version read 50,000 rows in 481 ms. It copied a template for each row, and assigning the fields turned out twice as fast. Sending a blob is slower because `btoa` needs a string first. Node's `Buffer` would be quicker, but other runtimes lack it.
