// Seeded programs run on this driver and on libSQL's own client with a file, beside a second writer. Each step must have
// the same outcome. Then seeded transactions overlap on two clients, and only the confirmed ones may be stored.
// `TWIN_SEEDS` sets how many programs run.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { createClient, transaction } from "@tidewell/client";
import { authToken, url } from "./script.js";

const SEEDS = Number(process.env.TWIN_SEEDS ?? 100);
const RESET = [
  ...["extra", "crew", "ships"].map((it) => `DROP TABLE IF EXISTS ${it}`),
  "CREATE TABLE ships (id INTEGER PRIMARY KEY, n UNIQUE)",
  "CREATE TABLE crew (ship REFERENCES ships ON DELETE CASCADE)",
  "INSERT INTO ships VALUES (1, 1), (2, 2)",
  "INSERT INTO crew VALUES (1), (2)",
];
const STATE = `SELECT id, n FROM ships UNION ALL SELECT 'crew', ship FROM crew
  UNION ALL SELECT 'table', name FROM sqlite_schema WHERE name = 'extra'`;
/** Each # becomes a number of its own. */
const STATEMENTS = [
  ...Array(3).fill("INSERT INTO ships (n) VALUES (#)"),
  ...["SELECT * FROM ships", "SELECT count(*) FROM crew", "PRAGMA foreign_keys", "SELECT * FROM extra"],
  ...["UPDATE ships SET n = # WHERE id = 1", "DELETE FROM ships WHERE id = 1", "REPLACE INTO ships VALUES (2, #)"],
  ...["INSERT INTO ships (n) VALUES (#), (2)", "INSERT INTO crew VALUES (99)", "DELETE ships"],
  ...["WITH it(n) AS (VALUES (#)) INSERT INTO ships (n) SELECT n FROM it", "CREATE TABLE extra (n)"],
];

/** Gives a function that picks from a list. */
function picker(seed) {
  let state = Math.imul(seed + 1, 2654435761) >>> 0;
  return (among) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return among[Math.floor((state / 2 ** 32) * among.length)];
  };
}

function generate(pick) {
  let number = 10;
  const some = (counts, make) => Array.from({ length: pick(counts) }, make);
  const sql = () => pick(STATEMENTS).replace("#", number++);
  function step(calls) {
    const call = pick(["execute", "execute", "batch", "executeMultiple", ...calls]);
    if (call === "transaction") {
      const steps = some([0, 1, 2, 4], () => step([]));
      return [call, { mode: pick(["write", "deferred"]), steps, end: pick(["commit", "commit", "rollback", "close"]) }];
    }
    if (call === "executeMultiple") return [call, some([1, 2, 3], sql).join("; ")];
    return [call, ["execute", "rival"].includes(call) ? sql() : some([0, 1, 2, 3], sql)];
  }
  return some([3, 5, 8], () => step(["migrate", "rival", "transaction", "transaction"]));
}

const rowsOf = (result) => [result ?? []].flat().map((it) => it.toJSON().rows);
/** A file has one code for all that doesn't compile. */
const codeOf = (error) => (/^SQL_|UNKNOWN$/.test(error.code) ? "SQLITE_ERROR" : error.code);

async function outcome(config, steps) {
  const [db, rival, lines] = [createClient(config), createClient(config), []];
  await rival.batch(RESET, "write");
  async function run(on, [call, given]) {
    let result;
    if (call === "transaction") {
      const tx = await db.transaction(given.mode);
      for (const it of given.steps) await run(tx, it);
      await tx[given.end]();
      // `close` doesn't wait.
      if (given.end === "close") await tx.rollback();
    } else {
      result = await (call === "rival" ? rival.execute(given) : on[call](given)).then(rowsOf, codeOf);
    }
    lines.push([call, given, result, rowsOf(await rival.execute(STATE))]);
  }
  for (const step of steps) await run(db, step);
  for (const it of [db, rival]) it.close();
  return lines;
}

/** Each adds one to a number that it has read. It also reads through its client, as a helper does. */
async function overlap(pick, file) {
  const clients = [createClient({ url, authToken, concurrency: 2 }), createClient({ url, authToken })];
  const confirmed = [];
  async function work(tx, n) {
    const { rows } = await tx.execute("SELECT ship FROM crew WHERE rowid = 1");
    await tx.execute({ sql: "INSERT INTO ships VALUES (?, ?)", args: [n, n] });
    await tx.execute({ sql: "UPDATE crew SET ship = ? + 1 WHERE rowid = 1", args: [rows[0][0]] });
  }
  const start = [...RESET, "DROP TABLE crew", "CREATE TABLE crew (ship INTEGER)", "INSERT INTO crew VALUES (0)"];
  await Promise.all([clients[0].batch(start, "write"), file.batch(start, "write")]);
  async function request(_, at) {
    const [db, mode, fails] = [pick(clients), pick(["write", "write", "deferred", "concurrent"]), pick([0, 0, 1])];
    const done = transaction(
      db,
      async (tx) => {
        await work(tx, at + 10);
        await db.execute("SELECT 1");
        if (fails) throw new Error("declined");
      },
      mode,
    );
    await done.then(
      () => confirmed.push(at + 10),
      (error) => assert.match(error.message, mode === "write" ? /declined/ : /declined|database is locked/),
    );
  }
  await Promise.all(Array.from({ length: 16 }, request));
  for (const n of confirmed) await work(file, n);
  return Promise.all([clients[0], file].map(async (it) => rowsOf(await it.execute(`${STATE} ORDER BY 1`))));
}

const folder = mkdtempSync(`${tmpdir()}/twins-`);
async function fileOf(seed) {
  const config = { url: `file:${folder}/${seed}.db` };
  const db = createClient(config);
  await db.execute("PRAGMA journal_mode = WAL");
  return [config, db];
}
for (let seed = 0; seed < SEEDS; seed++) {
  const [steps, [config, file]] = [generate(picker(seed)), await fileOf(seed)];
  assert.deepEqual([seed, await outcome({ url, authToken }, steps)], [seed, await outcome(config, steps)]);
  if (seed % 10 === 0) assert.deepEqual(...(await overlap(picker(seed), file)).map((rows) => [seed, rows]));
  file.close();
}
rmSync(folder, { recursive: true });
console.log("ok");
