// An embedded replica that the driver has opened, on a real database.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@tidewell/client";
import { authToken, url } from "./script.js";

const server = createClient({ url, authToken });
const folder = mkdtempSync(`${tmpdir()}/replicas-`);
after(() => rmSync(folder, { recursive: true }));
let opened = 0;
const open = (config) => createClient({ url: `file:${folder}/${opened++}.db`, syncUrl: url, authToken, ...config });
const value = async (db, sql) => (await db.execute(sql)).rows[0][0];
const STATE = "SELECT count(*) || ' ' || sum(w) FROM t NOT INDEXED";
const BUMP = "UPDATE t SET w = w + 1 WHERE id = 1";

await server.executeMultiple(`
  CREATE TABLE t (id INTEGER PRIMARY KEY, v, w);
  CREATE INDEX i ON t (v);
  WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 2000) INSERT INTO t SELECT i, i % 50, 0 FROM n;
  CREATE TABLE c (t REFERENCES t ON DELETE CASCADE)`);

test("maintenance runs on the server, and the replica goes on", async () => {
  const statements = ["PRAGMA optimize", "SELECT * FROM pragma_optimize", "/* ; */ vacuum", "ANALYZE t"];
  statements.push('PRAGMA main."application_id" = 4', "PRAGMA default_cache_size(5)");
  for (const sql of statements) {
    await server.execute("DROP TABLE IF EXISTS sqlite_stat1");
    const db = open();
    await db.sync();
    await db.execute("SELECT count(w) FROM t WHERE v = 3");
    await db.execute(sql);
    await db.execute("PRAGMA wal_checkpoint(TRUNCATE)");
    await server.execute(BUMP);
    await db.sync();
    assert.equal(await value(db, STATE), await value(server, STATE), sql);
    db.close();
  }
  assert.equal(await value(server, "PRAGMA application_id"), 4);
});

test("a script's writes reach the server, in their order among other calls", async () => {
  const db = open();
  for (const first of ["PRAGMA journal_mode = WAL", "CREATE TEMP TABLE staged (n)", "ANALYZE"]) {
    const before = await value(server, STATE);
    const [, seen] = await Promise.all([db.executeMultiple(`${first}; ${BUMP}`), value(db, STATE)]);
    assert.notEqual(seen, before, first);
    assert.equal(seen, await value(server, STATE), first);
  }
  await db.executeMultiple("PRAGMA case_sensitive_like = ON; CREATE TEMP TABLE own AS SELECT 'a' LIKE 'A'");
  assert.equal(await value(db, "SELECT * FROM own"), 0);
  const tx = await db.transaction("write");
  await assert.rejects(db.executeMultiple(BUMP), { code: "TRANSACTION_ACTIVE" });
  await assert.rejects(tx.execute("ANALYZE"));
  await tx.rollback();
  db.close();
  await assert.rejects(db.execute("ANALYZE"), { code: "CLIENT_CLOSED" });
});

test("a migration has keys off, and leaves cascades working", async () => {
  const db = open();
  await db.execute("INSERT INTO c VALUES (2)");
  await db.migrate(["DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (2, 2, 0)"]);
  assert.equal(await value(db, "SELECT count(*) FROM c"), 1);
  await db.execute("DELETE FROM t WHERE id = 2");
  assert.equal(await value(server, "SELECT count(*) FROM c"), 0);
  db.close();
});

test("the timer pulls only through the open connection, and only between the program's calls", async () => {
  const file = `${folder}/${opened}.db`;
  const db = open({ syncInterval: 0.02 });
  const catchesUp = async () => {
    await server.execute(BUMP);
    while ((await value(db, STATE)) !== (await value(server, STATE))) await sleep(10);
  };
  await catchesUp();
  db.close();
  db.reconnect();
  await catchesUp();
  // Another process writes while this one's event loop stands still, so only a timer in the engine could pull.
  const before = readFileSync(`${file}-wal`);
  const write = `const { createClient } = await import("@tidewell/client");
    await createClient(${JSON.stringify({ url, authToken })}).execute("${BUMP}");
    await new Promise((resolve) => setTimeout(resolve, 500));`;
  execFileSync(process.execPath, ["--input-type=module", "-e", write]);
  assert.ok(readFileSync(`${file}-wal`).equals(before), "something has pulled beside the program");
  db.close();
});
