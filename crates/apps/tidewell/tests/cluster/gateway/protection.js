// A key, or a PRAGMA that would end with its stream, is refused with its cause.
import assert from "node:assert/strict";
import { createClient } from "@libsql/client";

const { GATEWAY, TOKEN: authToken } = process.env;
const headers = { authorization: `Bearer ${authToken}`, "content-type": "application/json" };
await fetch(`${GATEWAY}/api/v1/databases`, { method: "POST", headers, body: JSON.stringify({ name: "fleet" }) });
const url = `${GATEWAY}/db/fleet/`;
const plain = createClient({ url, authToken });
await plain.executeMultiple(`CREATE TABLE boat (id INTEGER PRIMARY KEY); INSERT INTO boat VALUES (1);
  CREATE TABLE trip (boat REFERENCES boat ON DELETE CASCADE); INSERT INTO trip VALUES (1)`);

const keyed = createClient({ url, authToken, remoteEncryptionKey: "a2V5" });
await assert.rejects(keyed.execute("DELETE FROM trip"), /can't be encrypted/);

for (const db of [plain, createClient({ url: url.replace("http", "ws"), authToken })]) {
  await assert.rejects(db.execute("PRAGMA query_only = ON"), /would have no effect/);
  await assert.rejects(db.migrate(["CREATE TEMP TABLE trip (boat)", "DELETE FROM trip"]), /the real one/);
  // On a socket, the close races with the script.
  for (let round = 0; round < 30; round++) {
    await assert.rejects(db.execute(`; CREATE TEMP TABLE trip AS SELECT '${"x".repeat(5000)}'`), /the real one/);
    const settings = "PRAGMA query_only = ON; PRAGMA journal_mode = WAL;";
    await assert.rejects(db.executeMultiple(settings), /would have no effect/);
  }
  await assert.rejects(db.batch(["DELETE FROM trip", "PRAGMA query_only = ON"]), /would have no effect/);
  await assert.rejects(db.migrate(["PRAGMA recursive_triggers = ON"]), /would have no effect/);
  const [, like] = await db.batch(["PRAGMA case_sensitive_like = ON", "SELECT 'a' LIKE 'A'"]);
  assert.equal(like.rows[0][0], 0);
  await db.migrate(["PRAGMA legacy_alter_table = ON", "SELECT 1", "PRAGMA legacy_alter_table = OFF"]);
  const tx = await db.transaction("deferred");
  await tx.batch(["PRAGMA query_only = ON"]);
  await assert.rejects(tx.execute("DELETE FROM trip"), /readonly/);
  tx.close();
  await db.execute("PRAGMA foreign_keys = OFF");
  await assert.rejects(db.execute("DELETE FROM boat"), /foreign key's action/);
  await db.execute("PRAGMA tidewell_allow_cascades");
  assert.equal((await db.execute("SELECT * FROM trip")).rows.length, 1);
  db.close();
}
