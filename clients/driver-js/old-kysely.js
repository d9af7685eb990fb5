// Kysely 0.28.17 rolls back past its queue of statements, and its dialect then sends those outside any transaction.

import assert from "node:assert/strict";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { createClient } from "@tidewell/client";
import { Kysely } from "kysely-old";
import { authToken, url } from "./script.js";

const client = createClient({ url, authToken });
const db = new Kysely({ dialect: new LibsqlDialect({ client }) });
await client.execute("CREATE TABLE lines (n UNIQUE)");
// The second conflict ends the transaction, as a fail-over does, so its rollback has nothing to send.
for (const conflict of ["orAbort", "orRollback"]) {
  let inserts;
  const failed = db.transaction().execute((trx) => {
    const add = (n) => trx.insertInto("lines")[conflict]().values({ n }).execute();
    inserts = Array.from({ length: 40 }, (_, at) => add(at === 4 ? 0 : at));
    return Promise.all(inserts);
  });
  await assert.rejects(failed, /UNIQUE/);
  await Promise.allSettled(inserts);
}
console.log("ok");
