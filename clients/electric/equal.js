// Runs random transactions from a seed. Whatever a Shape shows its subscribers must be what its SELECT gave after one of
// them, and a collection must have what it gave after the last.

import assert from "node:assert/strict";
import { Shape, ShapeStream } from "@electric-sql/client";
import { createCollection } from "@tanstack/db";
import { electricCollectionOptions } from "@tanstack/electric-db-collection";
import { bearer, run, TEAM_TOKEN, until, url } from "./shared.js";

let state = Number(process.env.SEED);
function random(count) {
  state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
  return Math.floor((state / 2 ** 32) * count);
}

/** In each, `k` tells the rows apart. */
const definitions = {
  by_rowid: "(k INTEGER PRIMARY KEY, owner TEXT, n INTEGER)",
  by_key: "(k INT PRIMARY KEY, owner TEXT, n INTEGER)",
  no_rowid: "(k INT PRIMARY KEY, owner TEXT, n INTEGER) WITHOUT ROWID",
  no_key: "(k INT UNIQUE, owner TEXT, n INTEGER)",
  null_key: "(k INT UNIQUE, owner TEXT, n INTEGER, id TEXT PRIMARY KEY)",
};
const tables = Object.keys(definitions);
const where = "owner = 'ada' AND n % 7 != 3";
const text = (rows) => JSON.stringify([...rows].map(({ k, n }) => [k, n]).sort(([a], [b]) => a - b));

/** For each table, what SQL has given after each transaction. */
const truth = tables.map(() => []);
async function write(statements) {
  const { position, rows } = await run([...statements, ...tables.map((it) => `SELECT * FROM ${it} WHERE ${where}`)]);
  for (const [at, selected] of rows.slice(-tables.length).entries()) truth[at].push(text(selected));
  return position;
}
await write(tables.map((it) => `CREATE TABLE ${it} ${definitions[it]}`));

const screens = tables.map((table) => {
  const shapeOptions = { url: `${url}v1/shape`, params: { table, where }, headers: bearer(TEAM_TOKEN) };
  const [shape, shown] = [new Shape(new ShapeStream(shapeOptions)), []];
  shape.subscribe(({ rows }) => shown.push(text(rows)));
  const collection = createCollection(electricCollectionOptions({ shapeOptions, getKey: (it) => it.k, gcTime: 0 }));
  collection.subscribeChanges(() => {});
  return { table, shape, shown, collection };
});

async function requireSame(position) {
  for (const [at, { table, shape, shown, collection }] of screens.entries()) {
    await collection.utils.awaitTxId(position, 60_000);
    assert.equal(text(collection.values()), truth[at].at(-1), table);
    await until(() => shape.isUpToDate && Number.parseInt(shape.lastOffset, 10) >= position);
    await until(() => text(shape.currentRows) === truth[at].at(-1));
    for (const rows of shown.splice(0)) assert(truth[at].includes(rows), `${table} has shown ${rows.slice(0, 200)}`);
  }
}

const rewrite = (table) => [
  `CREATE TABLE copy AS SELECT * FROM ${table} ORDER BY k DESC`,
  `DELETE FROM ${table}`,
  `INSERT INTO ${table} SELECT * FROM copy`,
  "DROP TABLE copy",
];

function statements(table) {
  const [k, other, owner] = [random(12), random(12), random(4) ? "'ada'" : "'bob'"];
  const kinds = [
    [`REPLACE INTO ${table} (k, owner, n) VALUES (${k}, ${owner}, ${random(20)}), (${other}, 'ada', ${random(20)})`],
    [`UPDATE ${table} SET n = n + 1 WHERE k % 3 = ${k % 3}`],
    [`UPDATE ${table} SET owner = ${owner} WHERE k = ${k}`],
    [`UPDATE OR REPLACE ${table} SET k = ${other} WHERE k = ${k}`],
    [`UPDATE ${table} SET k = -1 - k`, `UPDATE ${table} SET k = (${k} - k) % 12`],
    [`DELETE FROM ${table} WHERE k = ${k}`],
    rewrite(table),
  ];
  return kinds[Math.max(0, random(kinds.length + 2) - 2)];
}

for (let round = 0; round < 6; round++) {
  let position;
  for (let count = 0; count < 10; count++) {
    position = await write(tables.flatMap((it) => [...statements(it), ...statements(it)]));
  }
  await requireSame(position);
}

// One read takes 10,000 rows. The screens have the first and the last of more, which then trade places.
const large = ["by_rowid", "no_key"];
const series = "SELECT value, iif(value IN (100, 10500), 'ada', 'bob'), 1 FROM generate_series(100, 10500)";
await requireSame(await write(large.map((it) => `INSERT INTO ${it} ${series}`)));
await requireSame(await write(large.map((it) => `UPDATE ${it} SET n = n + 1`)));
await requireSame(await write(rewrite("no_key")));
console.log("ok");
// The client has timers that would keep it for a minute.
process.exit();
