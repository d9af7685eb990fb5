// Each way in which the gateway itself refuses a request on a WebSocket aborts the stream's transaction.

import assert from "node:assert/strict";
import { call, newToken, ready, TOKEN } from "./sockets.js";

const count = async () => (await call("POST", "/db/shop/v1/execute", { stmt: { sql: "SELECT count(*) FROM t" } })).result.rows[0][0].value;
const credit = "INSERT INTO t VALUES ('credit')";
const credits = { steps: Array(40).fill({ stmt: { sql_id: 1 } }) };

const refusals = {
  TOO_LARGE: (socket) => socket.ask("batch", { batch: credits }),
  SQL_NOT_STORED: (socket) => socket.ask("open_cursor", { cursor_id: 0, batch: { steps: [{ stmt: { sql_id: 2 } }] } }),
  async PROTOCOL_ERROR(socket) {
    await socket.ask("open_cursor", { cursor_id: 0, batch: { steps: [{ stmt: { sql: "SELECT 1" } }] } });
    const answer = await socket.run(credit);
    await socket.ask("close_cursor", { cursor_id: 0 });
    return answer;
  },
  async AUTH_JWT_EXPIRED(socket) {
    await socket.hello(await newToken({ expires_in_s: 3 }));
    let answer;
    while (!(answer = await socket.run("SELECT 1")).error);
    await socket.hello(TOKEN);
    return answer;
  },
};

async function begun() {
  const socket = await ready();
  await socket.ask("store_sql", { sql_id: 1, sql: `${credit} -- ${"x".repeat(1e6)}` });
  return socket;
}

for (const [code, refuse] of Object.entries(refusals)) {
  const socket = await begun();
  for (const sql of ["BEGIN", "INSERT INTO t VALUES ('debit')"]) assert.equal((await socket.run(sql)).type, "response_ok");
  assert.equal((await refuse(socket)).error.code, code);
  assert((await socket.run("COMMIT")).error, code);
  assert.equal(await count(), "0", code);
  socket.close();
}

// A refusal keeps its place among requests that were sent without waiting, and harms no stream outside a transaction.
const socket = await begun();
socket.tell("execute", { stmt: { sql: "BEGIN" } });
socket.tell("execute", { stmt: { sql: "INSERT INTO t VALUES ('debit')" } });
socket.tell("batch", { batch: credits });
socket.tell("execute", { stmt: { sql: "COMMIT" } });
socket.tell("batch", { batch: credits });
socket.tell("execute", { stmt: { sql: credit } });
for (const code of [undefined, undefined, "TOO_LARGE", "TRANSACTION_ABORTED", "TOO_LARGE", undefined]) {
  assert.equal((await socket.hear()).error?.code, code);
}
assert.equal(await count(), "1");
socket.close();

// So does a statement that is too large to read. A batch might begin a transaction, and closes its socket.
const [sender, huge] = [await ready(), { sql: `${credit} -- ${"x".repeat(33 << 20)}` }];
for (const stmt of [{ sql: "BEGIN" }, { sql: credit }, huge, { sql: "COMMIT" }, huge, huge, { sql: credit }]) sender.tell("execute", { stmt });
for (const code of [undefined, undefined, "TOO_LARGE", "TRANSACTION_ABORTED", "TOO_LARGE", "TOO_LARGE", undefined]) {
  assert.equal((await Promise.race([sender.hear(), sender.ended.then((code) => ({ error: { code } }))])).error?.code, code);
}
sender.tell("batch", { batch: { steps: [{ stmt: { sql: "BEGIN" } }, { stmt: huge }] } });
sender.tell("execute", { stmt: { sql: credit } });
assert.match(await sender.ended, /^1009/);
assert.equal(await count(), "2");
