// What a shape sends and refuses, call by call.

import assert from "node:assert/strict";
import { Shape, ShapeStream } from "@electric-sql/client";
import { ADMIN_TOKEN, bearer, manage, run, send, sign, sorted, TEAM_TOKEN, url } from "./shared.js";

async function ask(query, token = TEAM_TOKEN) {
  const headers = { ...bearer(token), origin: "https://shop.example" };
  const response = await fetch(`${url}v1/shape?${new URLSearchParams({ offset: "-1", ...query })}`, { headers });
  const [body, header] = [await response.json(), (name) => response.headers.get(name)];
  if (response.ok || response.status === 409) assert.equal(header("cache-control"), "no-store");
  for (const name of response.headers.keys()) {
    if (name.startsWith("electric-")) assert.match(header("access-control-expose-headers"), new RegExp(name, "i"));
  }
  const next = { ...query, offset: header("electric-offset"), handle: header("electric-handle"), live: "true" };
  const changes = response.ok ? body.filter((it) => it.key).map((it) => [it.headers.operation, it.value]) : null;
  return { status: response.status, body, next, changes, isCurrent: header("electric-up-to-date") !== null };
}

/** As the client reads them. */
async function rowsOf(params, token = TEAM_TOKEN) {
  const stream = new ShapeStream({ url: `${url}v1/shape`, params, headers: bearer(token), subscribe: false });
  return sorted(await new Shape(stream).rows);
}

async function refused(query, token, status, cause) {
  const answer = await ask(query, token);
  assert.equal(answer.status, status, JSON.stringify([query, answer.body]));
  assert.match(JSON.stringify(answer.body), cause);
}

// Each value arrives as what it is, and each key is a row of its own.
await run([
  'CREATE TABLE "Odd one" (id PRIMARY KEY, n INTEGER, r REAL, "naïve ✓" TEXT, value BLOB)',
  `INSERT INTO "Odd one" VALUES (1, 1 << 60, 9e999, '1', x'00ff'), ('1', 'many', 0.1, NULL, '{"a": 1}'),
     (NULL, 1.5, -2, 'a"b', 7), (NULL, -3, NULL, '', NULL)`,
]);
const odd = await rowsOf({ table: 'public."odd one"' });
assert.deepEqual(
  new Set(odd),
  new Set([
    { id: 1, n: "1152921504606846976", r: Number.POSITIVE_INFINITY, "naïve ✓": "1", value: "\\x00ff" },
    { id: "1", n: "many", r: 0.1, "naïve ✓": null, value: '{"a": 1}' },
    { id: null, n: 1.5, r: -2, "naïve ✓": 'a"b', value: 7 },
    { id: null, n: -3, r: null, "naïve ✓": "", value: null },
  ]),
);

// A filter means what it does in a SELECT.
await run([
  "CREATE TABLE todos (id INTEGER PRIMARY KEY, owner TEXT COLLATE NOCASE, n INTEGER, tags TEXT, secret TEXT)",
  `INSERT INTO todos VALUES (1, 'Ada', 5, '{"a": 1}', 's'), (2, 'bob', 10, 'no json', 's'), (3, NULL, NULL, NULL, 's')`,
]);
const table = "todos";
for (const [where, params, ids] of [
  ["owner = $1", ["ada"], [1]],
  ["n > $2 AND todos.n < $1", ["11", "9"], [2]],
  ["owner != 'bob' -- a note", [], [1]],
  ['NOT ("n" IN (5, 6)) OR owner IS NULL', [], [2, 3]],
  ["tags LIKE $1 AND true", ["%JSON"], [2]],
  ["owner = $1", ["x' OR 1 OR '"], []],
  ["false", [], []],
]) {
  const found = await rowsOf({ table, where, params });
  assert.deepEqual(
    found.map((it) => it.id),
    ids,
    where,
  );
}
for (const [query, cause] of [
  [{ where: "id IN (SELECT 1)" }, /subquery/],
  [{ where: "id IN pragma_table_list" }, /filter/],
  [{ where: "1) UNION SELECT (1" }, /one expression/],
  [{ where: "random() > 0" }, /random/],
  [{ where: "owner LIKE tags" }, /pattern/],
  [{ where: '"like"(tags, owner)' }, /pattern/],
  [{ where: "owner LIKE '%' || tags" }, /join/],
  [{ where: '"nobody" = $1', "params[1]": "nobody" }, /no such column/],
  [{ where: "owner = $2", "params[1]": "ada" }, /\$2/],
  [{ where: "tags ->> 'a' = 1" }, /fails on a row/],
  [{ columns: "owner" }, /primary key/],
  [{ columns: "id,nothing" }, /nothing/],
  [{ table: "nowhere" }, /no table/],
  [{ live_sse: "true" }, /long polls/],
  [{ subset__limit: "5" }, /subset/],
  [{ offset: "0_0" }, /handle/],
]) {
  await refused({ table, ...query }, TEAM_TOKEN, 400, cause);
}

// A token with a shape opens that, and nothing else.
const mine = { table, where: "owner = $1", params: ["ada"], columns: ["id", "owner", "n", "tags"] };
const token = await sign(mine);
const first = { id: 1, owner: "Ada", n: 5, tags: '{"a": 1}' };
assert.deepEqual(await rowsOf({}, token), [first]);
// Its own filter never meets Bob's row, on which it would fail.
assert.deepEqual(await rowsOf({ table, where: "tags ->> 'a' = $1 OR 1", params: ["bob"] }, token), [first]);
assert.deepEqual(await rowsOf({ where: "n = 6" }, token), []);
await refused({ table: "Odd one" }, token, 403, /todos/);
await refused({ columns: "id,secret" }, token, 400, /no column/);
await refused({ where: "secret = 's'" }, token, 400, /no such column/);
await refused({}, await sign({ table, filter: "owner = 'ada'" }), 401, /filter/);
await refused({}, await sign(mine, { a: "rw" }), 401, /only reads/);
await refused({}, await sign(mine, { p: { ro: {} } }), 401, /enforce/);
for (const [method, path, body] of [
  ...["changes", "dump", "info", "export/1", "sync/1/1/2"].map((it) => ["GET", `/db/shop/${it}`]),
  ...["v1/execute", "v3/pipeline", "replica/v3/pipeline", "pull-updates"].map((it) => ["POST", `/db/shop/${it}`]),
  ...["databases/shop/file", "databases/shop", "changes"].map((it) => ["GET", `/api/v1/${it}`]),
]) {
  const response = await send(method, path, body, token);
  assert.deepEqual([response.status, /only v1\/shape/.test(await response.text())], [401, true], path);
}

// Rows enter and leave, and one that leaves takes none of its new values along.
let answer = await ask({}, token);
const [early, whole] = [answer, await ask({ replica: "full" }, token)];
await run(["UPDATE todos SET secret = 'new'", "UPDATE todos SET n = 6 WHERE id = 1"]);
await run(["UPDATE todos SET secret = 'newer'"]);
await run(["UPDATE todos SET owner = iif(id = 2, 'ADA', 'eve'), n = 77 WHERE id < 3"]);
answer = await ask(answer.next, token);
const second = { id: "2", owner: "ADA", n: "77", tags: "no json" };
assert.deepEqual(answer.changes, [
  ["update", { id: "1", n: "6" }],
  ["delete", { id: "1" }],
  ["insert", second],
]);
const [update, deletion] = (await ask(whole.next, token)).body;
const was = { ...first, id: "1", n: "6" };
assert.deepEqual([update.value, update.old_value, deletion.value], [was, { n: "5" }, was]);

// Another shape's offset is of no use, and a later token can't ask about the past, even with a filter that finds nothing.
const mustRefetch = async (query, token) => {
  const { status, body, next } = await ask(query, token);
  assert.deepEqual([status, body], [409, [{ headers: { control: "must-refetch" } }]]);
  assert(next.handle && next.handle !== query.handle);
};
await mustRefetch(answer.next, await sign({ ...mine, params: ["eve"] }));
const later = await sign(mine, { iat: Math.ceil(Date.now() / 1000) });
const probe = (await ask({ where: "n = 1000" }, later)).next;
await mustRefetch({ ...probe, offset: early.next.offset, live: "false" }, later);
assert.deepEqual((await ask({ ...answer.next, live: "false" }, later)).changes, []);

// An answer that stops short is followed by `up-to-date` at once, even if nothing else is left to send.
await run([
  "INSERT INTO todos (id, owner) SELECT value, iif(value = 10, 'ada', 'bob') FROM generate_series(10, 12000)",
]);
await run(["DELETE FROM todos WHERE id > 10"]);
answer = await ask(answer.next, token);
assert.deepEqual([answer.changes.length, answer.isCurrent], [1, false]);
// This digit keeps the next call from waiting.
assert.match(answer.next.offset, /^\d+_0/);
answer = await ask(answer.next, token);
assert.deepEqual([answer.changes, answer.body[0].headers.control, answer.isCurrent], [[], "snapshot-end", true]);

// Only `must-refetch` has status 409.
await manage("POST", "teams/acme/block", {}, ADMIN_TOKEN);
await refused(answer.next, token, 429, /BLOCKED/);
await manage("DELETE", "teams/acme/block", undefined, ADMIN_TOKEN);
await run(["ALTER TABLE todos RENAME COLUMN owner TO author"]);
await mustRefetch(answer.next, token);
await refused({}, await sign({ table, where: '"owner" = $1', params: ["owner"] }), 400, /no such column/);
await run(["ALTER TABLE todos RENAME COLUMN author TO owner"]);
answer = await ask({ table: "Odd one" });
await manage("PATCH", "databases/shop", { row_changes: false });
await refused(answer.next, TEAM_TOKEN, 400, /FEED_OFF/);
await manage("PATCH", "databases/shop", { row_changes: true });
await mustRefetch(answer.next);

// A shape wakes nothing, and a revocation ends its wait.
await manage("POST", "databases/shop/suspend", { evict: true });
answer = await ask({}, token);
while (!answer.isCurrent) answer = await ask(answer.next, token);
const waiting = ask(answer.next, token);
await manage("DELETE", "keys/login");
assert.equal((await waiting).status, 401);
assert.equal((await manage("GET", "databases/shop")).state, "idle");
console.log("ok");
// The client has timers that would keep it for a minute.
process.exit();
