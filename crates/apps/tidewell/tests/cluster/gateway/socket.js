// The WebSocket's rules that no well-behaved client reaches.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { call, connect, newToken, ready, TOKEN } from "./sockets.js";

await call("POST", "/api/v1/databases", { name: "shop" });
await call("POST", "/db/shop/v1/execute", { stmt: { sql: "CREATE TABLE t (n)" } });

for (const [offered, chosen] of [[[], ""], [["hrana1"], "hrana1"], [["hrana1", "hrana3", "hrana2"], "hrana3"]]) {
  const socket = await ready(TOKEN, offered);
  assert.deepEqual([socket.protocol, (await socket.run("SELECT 1")).type], [chosen, "response_ok"]);
  socket.close();
}

// An id that came with the upgrade holds for each of the socket's requests.
const other = await call("POST", "/api/v1/databases", { name: "other" });
for (const [{ id }, code] of [[other, "NOT_FOUND"], [await call("GET", "/api/v1/databases/shop"), undefined]]) {
  const socket = await ready(TOKEN, ["hrana3"], "/db/shop/", { "tidewell-database-id": id });
  assert.equal((await socket.run("CREATE TABLE meant (n)")).error?.code, code);
  socket.close();
}

// Nothing that follows a failed hello runs.
for (const [jwt, code] of [[null, "AUTH_JWT_MISSING"], ["guess", "AUTH_JWT_INVALID"]]) {
  const socket = await connect();
  socket.say({ type: "hello", jwt });
  socket.tell("open_stream");
  socket.tell("execute", { stmt: { sql: "DROP TABLE t" } });
  assert.equal((await socket.hear()).error.code, code);
  assert.match(await socket.ended, /^1008/);
}

// Only a client that has shown a token may send a large message.
const [stranger, friend, large] = [await connect(), await ready(), "x".repeat(20 << 20)];
stranger.on("error", () => {}).say({ type: "hello", jwt: large });
assert.match(await stranger.ended.catch(() => "1006"), /^100[69]/);
const measured = await friend.ask("execute", { stmt: { sql: "SELECT length(?)", args: [{ type: "text", value: large }] } });
assert.equal(measured.response.result.rows[0][0].value, String(large.length));
friend.close();

const early = await connect();
early.tell("open_stream");
assert.match(await early.ended, /^1008 .*before hello/);
for (const [offence, closing] of [
  [(socket) => socket.send("{"), /^1007/],
  [(socket) => socket.send(Buffer.from("{}")), /^1003/],
  [(socket) => socket.tell("open_stream"), /^1008 .*already open/],
  [(socket) => socket.tell("get_autocommit", { stream_id: 5 }), /^1008 stream 5/],
  [(socket) => socket.tell("é".repeat(500)), /^1007/],
]) {
  const socket = await ready();
  offence(socket);
  assert.match(await socket.ended, closing);
}

// A stored text is resolved as its request arrives. A cursor is its stream's only request until it is closed.
const socket = await ready(await newToken(), ["hrana3"], "/");
await socket.ask("store_sql", { sql_id: 0, sql: "VALUES (1), (2), (3)" });
socket.tell("open_cursor", { cursor_id: 0, batch: { steps: [{ stmt: { sql_id: 0 } }] } });
socket.tell("close_sql", { sql_id: 0 });
assert.deepEqual([(await socket.hear()).type, (await socket.hear()).type], ["response_ok", "response_ok"]);
assert.match((await socket.run("SELECT 1")).error.message, /cursor/);
const kinds = [];
for (let done = false, entries; !done; kinds.push(...entries.map((entry) => entry.type))) {
  ({ entries, done } = (await socket.ask("fetch_cursor", { cursor_id: 0, max_count: 2 })).response);
  assert(entries.length <= 2);
}
assert.deepEqual(kinds, ["step_begin", "row", "row", "row", "step_end"]);
await socket.ask("close_cursor", { cursor_id: 0 });
assert.equal((await socket.ask("execute", { stmt: { sql_id: 0 } })).error.code, "SQL_NOT_STORED");

// A token is checked for each request, and a later hello renews it.
await call("DELETE", "/api/v1/databases/shop/tokens");
assert.match((await socket.run("SELECT 1")).error.message, /revoked/);
await socket.hello(await newToken({ expires_in_s: 5 }));
while ((await socket.run("SELECT 1")).error?.code !== "AUTH_JWT_EXPIRED") await sleep(200);
await socket.hello(await newToken());

// Losing the socket rolls its transaction back.
for (const sql of ["BEGIN", "INSERT INTO t VALUES (1)"]) assert.equal((await socket.run(sql)).type, "response_ok");
socket.terminate();
const after = await ready();
assert.equal((await after.run("INSERT INTO t SELECT 2 + count(*) FROM t RETURNING n")).response.result.rows[0][0].value, "2");
after.close();

// Unread parts of any size count against the gateway's budget, of which one database may have 256 MiB.
const hoarder = await ready();
const batch = { steps: [{ stmt: { sql: "SELECT CAST(zeroblob(100000) AS TEXT)" } }] };
async function hoard(id) {
  await hoarder.ask("open_stream", { stream_id: id });
  return (await hoarder.ask("open_cursor", { stream_id: id, cursor_id: id, batch })).error;
}
let [held, refusal] = [0];
while (!(refusal = await hoard(++held))) assert(held < 1000, "600 MB of answers are held");
assert(held > 400 && /too large to hold/.test(refusal.message), `${held}: ${refusal.message}`);
assert.match((await hoarder.run(batch.steps[0].stmt.sql)).error.message, /too large to hold/);
assert.equal((await hoarder.run("INSERT INTO t VALUES (3)")).type, "response_ok");
const neighbour = await ready();
assert.equal((await neighbour.run(batch.steps[0].stmt.sql)).type, "response_ok", "each socket has some room of its own");
await hoarder.ask("close_cursor", { cursor_id: 1 });
assert.equal((await hoarder.run(batch.steps[0].stmt.sql)).type, "response_ok");
for (const socket of [hoarder, neighbour]) socket.close();

const lost = await ready(TOKEN, ["hrana2"], "/db/absent/");
assert.equal((await lost.run("SELECT 1")).error.code, "NOT_FOUND");
lost.close();
