// Writes at random while the test kills nodes. A shape must equal the database at each position where it is up to date.
// At the end, so must a collection, and the files of a follower that is killed with each fault.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { DuckDBInstance } from "@duckdb/node-api";
import { Shape, ShapeStream } from "@electric-sql/client";
import { createCollection } from "@tanstack/db";
import { electricCollectionOptions } from "@tanstack/electric-db-collection";
import { bearer, gateways, manage, run, sign, sorted, TEAM_TOKEN, until } from "./shared.js";

const { TIDEWELL, FOLDER, MANUAL } = process.env;
process.chdir(FOLDER);
const random = (count) => Math.floor(Math.random() * count);
const tenants = ["shop", "other"];
await manage("POST", "databases", { name: "other", row_changes: true });
for (const name of tenants) {
  const fill = "INSERT INTO orders SELECT 'o' || value, 'ada', value, value / 7.0 FROM generate_series(1, 150)";
  await run(["CREATE TABLE orders (id TEXT PRIMARY KEY, owner TEXT, total INTEGER, note)", fill], name);
}

/** By position, what SQL gave for the shape. */
const truth = new Map();
const select = "SELECT * FROM orders WHERE owner = 'ada' AND total % 5 != 0 ORDER BY id";
async function write(...statements) {
  const { position, rows } = await run([...statements, select]);
  truth.set(position, rows.at(-1));
  return position;
}

function statement() {
  const [id, owner] = [`'o${random(200)}'`, random(3) ? "'ada'" : "'bob'"];
  const kinds = [
    `REPLACE INTO orders (id, owner, total, note) VALUES (${id}, ${owner}, ${random(100)}, hex(randomblob(${random(3000)})))`,
    `UPDATE orders SET total = total + 1 WHERE rowid % 9 = ${random(9)}`,
    `UPDATE orders SET owner = ${owner}, note = NULL WHERE id = ${id}`,
    `UPDATE OR IGNORE orders SET id = 'o${random(200)}' WHERE id = ${id}`,
    `DELETE FROM orders WHERE id = ${id}`,
  ];
  return kinds[random(kinds.length)];
}

// Each call goes to either gateway.
const shapeOptions = {
  url: `${gateways[0]}/db/shop/v1/shape`,
  params: { where: "total % 5 != CAST($1 AS INTEGER)", params: ["0"] },
  headers: bearer(await sign({ table: "orders", where: "owner = $1", params: ["ada"] })),
  fetchClient: (url, options) => fetch(url.replace(gateways[0], gateways[random(2)]), options),
  backoffOptions: { initialDelay: 20, maxDelay: 200, multiplier: 2 },
};
const stream = new ShapeStream(shapeOptions);
const shape = new Shape(stream);
const seen = new Map();
let [reached, refetches] = [0, 0];
stream.subscribe((messages) => {
  const { control, global_last_seen_lsn } = messages.at(-1).headers;
  if (control === "must-refetch") refetches++;
  if (control !== "up-to-date") return;
  reached = Number(global_last_seen_lsn);
  seen.set(reached, sorted(shape.currentRows));
});
const collection = createCollection(electricCollectionOptions({ shapeOptions, getKey: (it) => it.id, gcTime: 0 }));
collection.subscribeChanges(() => {});
await collection.preload();

const env = { TIDEWELL_URL: gateways[0], TIDEWELL_TOKEN: TEAM_TOKEN };
const follow = (...more) =>
  spawn(TIDEWELL, ["follow", "--format", "parquet", "--into", "warehouse", ...more], { env, stdio: [0, 2, 2] });
let follower = follow();
process.on("exit", () => follower.kill("SIGKILL"));

let [isWriting, commits] = [true, 0];
const writing = (async () => {
  while (isWriting) {
    try {
      await (random(4) ? write(statement(), statement()) : run([statement()], "other"));
      commits++;
    } catch {
      await setTimeout(20);
    }
  }
})();

/** Tries until the cluster is back. */
async function patiently(work) {
  for (;;) {
    try {
      return await work();
    } catch (error) {
      if (error.status < 429) throw error;
      await setTimeout(50);
    }
  }
}

const input = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const kill = (role) => () => {
  console.log(role);
  return input.next();
};
const start = await write();
const faults = [
  ...["compute", "gateway", "page", "log", "catalog leader"].map(kill),
  () => patiently(() => manage("POST", "databases/shop/restore", { position: start })),
  () => patiently(() => manage("POST", "databases/shop/suspend", { evict: true })),
  () => patiently(() => write("CREATE TABLE IF NOT EXISTS unrelated (x)")),
];
const files = () => readdirSync("warehouse").filter((it) => it.endsWith(".parquet")).length;
const someCommits = (from = commits) => until(() => commits > from + 10);
for (const fault of faults) {
  await someCommits();
  await fault();
  await someCommits();
  assert.equal(follower.exitCode, null);
  const [ended, before] = [once(follower, "exit"), files()];
  follower.kill("SIGKILL");
  await ended;
  follower = follow();
  await until(() => files() > before);
}
isWriting = false;
await writing;

async function requireSame() {
  const position = await patiently(() =>
    write("REPLACE INTO orders (id, owner, total) VALUES ('z', 'ada', 1 + 5 * abs(random() % 99999))"),
  );
  await until(() => reached >= position);
  assert.deepEqual(sorted(shape.currentRows), truth.get(position));
  await collection.utils.awaitTxId(position, 60_000);
  assert.deepEqual(sorted(collection.values()), truth.get(position));
}
await requireSame();
assert.equal(refetches, 0);
await write("ALTER TABLE orders ADD COLUMN city DEFAULT 'Oslo'");
await requireSame();
const back = await patiently(() => manage("POST", "databases/shop/restore", { position: start + 5 }));
await until(() => reached >= back.position);
await requireSame();
assert.equal(refetches, 2);
// A commit whose answer was lost has no record here.
const checked = [...seen].filter(([position]) => truth.has(position));
assert(checked.length > faults.length);
for (const [position, rows] of checked) assert.deepEqual(rows, truth.get(position), `at position ${position}`);

const expected = [];
for (const name of tenants.toSorted()) {
  const { rows } = await run(["SELECT * FROM orders ORDER BY id"], name);
  expected.push(...rows[0].map((row) => [name, row]));
}
const ended = once(follower, "exit");
follower.kill("SIGKILL");
await ended;
for (const name of tenants) await patiently(() => manage("POST", `databases/${name}/suspend`, { evict: true }));
assert.deepEqual(await once(follow("--once"), "exit"), [0, null]);
const duck = await (await DuckDBInstance.create()).connect();
const query = async (sql) => (await duck.runAndReadAll(sql)).getRows();
await query(readFileSync(MANUAL, "utf8").split("```sql\n")[1].split("```")[0]);
const found = await query(
  `SELECT database, after FROM rows WHERE "table" = 'orders' ORDER BY database, after ->> 'id'`,
);
assert.deepEqual(
  found.map(([name, row]) => [name, JSON.parse(row)]),
  expected,
);
const isWhole = "SELECT count(*) = max(line) AND count(DISTINCT line) = max(line) AND max(committed_at) > '2025-01-01'";
assert.deepEqual(await query(`${isWhole} FROM 'warehouse/*.parquet'`), [[true]]);
for (const name of tenants) assert.equal((await manage("GET", `databases/${name}`)).state, "idle");
console.log("ok");
process.exit();
