// What might stop a screen, or make it load again and again.

import assert from "node:assert/strict";
import { Shape, ShapeStream } from "@electric-sql/client";
import { createCollection } from "@tanstack/db";
import { electricCollectionOptions } from "@tanstack/electric-db-collection";
import { bearer, run, sign, TEAM_TOKEN, until, url } from "./shared.js";

const options = (params, headers = bearer(TEAM_TOKEN)) => ({ url: `${url}v1/shape`, params, headers });

async function open(shapeOptions) {
  const seen = { refetches: 0, error: undefined };
  const stream = new ShapeStream({ ...shapeOptions, onError: (error) => void Object.assign(seen, { error }) });
  const shape = new Shape(stream);
  stream.subscribe((messages) => {
    seen.refetches += messages.filter((it) => it.headers.control === "must-refetch").length;
  });
  const reach = (isDone) => until(() => seen.error || (shape.isUpToDate && isDone(shape.currentRows)));
  await reach(() => true);
  return { shape, seen, reach };
}

const cases = {
  /** A filter fails on a row that a later commit mends. The client is held back until then. */
  async pastRow() {
    await run(["CREATE TABLE past (id INTEGER PRIMARY KEY, details TEXT)"]);
    let resolve;
    const promise = new Promise((it) => {
      resolve = it;
    });
    const fetchClient = (url, init) =>
      (url.includes("live=true") ? promise : Promise.resolve()).then(() => fetch(url, init));
    const { seen, reach } = await open({ ...options({ table: "past", where: "details ->> 'open' = 1" }), fetchClient });
    await run(["INSERT INTO past VALUES (1, '')"]);
    const guarded = await open(options({ table: "past", where: "iif(json_valid(details), details ->> 'open', 0)" }));
    await run([`UPDATE past SET details = '{"open": 1}'`]);
    resolve();
    await Promise.all([reach, guarded.reach].map((it) => it((rows) => rows.length === 1)));
    assert.deepEqual([seen, guarded.seen.error], [{ refetches: 1, error: undefined }, undefined]);
  },

  /** Node.js takes 16 KiB of headers. */
  async wideTable() {
    const columns = (type) => Array.from({ length: 500 }, (_, at) => `answer_to_question_${at} ${type}`);
    await run([
      `CREATE TABLE texts (id INTEGER PRIMARY KEY, ${columns("TEXT DEFAULT 7")})`,
      `CREATE TABLE numbers (id INTEGER PRIMARY KEY, ${columns("INTEGER")})`,
      "INSERT INTO texts (id) VALUES (1)",
    ]);
    const backoffOptions = { initialDelay: 1, maxDelay: 1, multiplier: 1, maxRetries: 3 };
    const [row] = (await open({ ...options({ table: "texts" }), backoffOptions })).shape.currentRows;
    assert.deepEqual([row?.id, row?.answer_to_question_499], [1, "7"]);
    assert.match((await open({ ...options({ table: "numbers" }), backoffOptions })).seen.error.message, /choose fewer/);
  },

  /** The second commit changes nothing in the shape, and the third nothing in its table. */
  async unseenWrite() {
    await run(["CREATE TABLE todos (id INTEGER PRIMARY KEY, owner TEXT)"]);
    const shapeOptions = options({ table: "todos", where: "owner = 'ada'" });
    const todos = createCollection(electricCollectionOptions({ shapeOptions, getKey: (it) => it.id, gcTime: 0 }));
    await todos.preload();
    const writes = [
      "INSERT INTO todos VALUES (1, 'ada')",
      "INSERT INTO todos VALUES (2, 'bob')",
      "CREATE TABLE audit (x)",
    ];
    for (const sql of writes) await todos.utils.awaitTxId((await run([sql])).position, 60_000);
  },

  /** Each token is dated after every commit, and the commits come once it has been shown. */
  async freshTokens() {
    await run(["CREATE TABLE counts (id INTEGER PRIMARY KEY, n)", "INSERT INTO counts VALUES (1, 0)"]);
    const ask = async (token, query) => {
      const response = await fetch(`${url}v1/shape?${new URLSearchParams(query)}`, { headers: bearer(token) });
      const [offset, handle] = ["offset", "handle"].map((it) => response.headers.get(`electric-${it}`));
      return { status: response.status, next: { offset, handle }, first: (await response.json())[0] };
    };
    const [first, second, third] = await Promise.all(["a", "b", "c"].map((jti) => sign({ table: "counts" }, { jti })));
    const { next } = await ask(second, (await ask(first, { offset: "-1" })).next);
    await run(["UPDATE counts SET n = 1"]);
    assert.deepEqual((await ask(second, next)).first.value, { id: "1", n: "1" });
    assert.equal((await ask(third, next)).status, 409);
  },

  /** Its messages would take 29 MB. */
  async hugeTransaction() {
    await run(["CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)"]);
    const { shape, seen, reach } = await open(options({ table: "notes" }));
    const counts = new Set();
    shape.subscribe(({ rows }) => counts.add(rows.length));
    await run(["INSERT INTO notes SELECT value, printf('%.*c', 30000, char(1)) FROM generate_series(1, 160)"]);
    await reach((rows) => rows.length === 160);
    assert.deepEqual(
      [seen, [...counts].filter((it) => ![0, 160].includes(it))],
      [{ refetches: 1, error: undefined }, []],
    );
  },
};
for (const name of process.env.CASES?.split(",") ?? Object.keys(cases)) await cases[name]();
console.log("ok");
// The client has timers that would keep it for a minute.
process.exit();
