import assert from "node:assert/strict";
import { run } from "./knex-program.js";
import { authToken, url } from "./script.js";
// docs
import client from "@tidewell/client/knex";
import Knex from "knex";

const db = Knex({ client, connection: { url, authToken }, useNullAsDefault: true });
// end

const [row] = await db.raw("SELECT typeof(?) AS whole, typeof(?) AS real, ? AS bytes", [5, 0.5, Buffer.from([0, 255])]);
assert.deepEqual(row, { whole: "integer", real: "real", bytes: Buffer.from([0, 255]) });

/** Gives the outcome of a write on a pool whose hook is that of a program for `sqlite3`. */
async function afterHook(afterCreate) {
  const hooked = Knex({ client, connection: { url, authToken }, useNullAsDefault: true, pool: { afterCreate } });
  const outcome = await hooked.raw("CREATE TABLE hooked (n)").then(String, String);
  await hooked.destroy();
  return outcome;
}
for (const hook of [
  (it, done) => it.run("PRAGMA query_only = ON", done),
  (it, done) => it.run("PRAGMA query_only = ON") && done(),
  (it, done) => it.exec("PRAGMA foreign_keys = ON; PRAGMA query_only = 'on'; -- so", done),
  (it, done) =>
    it.get("SELECT ? AS n", 1, (_, { n }) => it.all(`PRAGMA query_only = ${n}`, [], (error) => done(error))),
]) {
  assert.match(await afterHook(hook), /SQLITE_READONLY/);
}
assert.match(await afterHook((it, done) => it.run("PRAGMA query_only = = ON") && done()), /syntax error/);
await run(db);
