// The statements that follow a BEGIN without waiting for its answer fail with it. Those that are sent afterwards don't.

import assert from "node:assert/strict";
import { ready } from "./sockets.js";

const insert = (v) => `INSERT INTO t VALUES ('${v}')`;
const failures = {
  "on the compute": (socket) => socket.tell("execute", { stmt: { sql: "BEGIN SOON" } }),
  "in the gateway": (socket) => socket.tell("batch", { batch: { steps: [{ stmt: { sql: "BEGIN" } }, { stmt: { sql_id: 404 } }] } }),
};

for (const [place, begin] of Object.entries(failures)) {
  const socket = await ready();
  // Unread, the failure is as good as on its way, and what is sent meanwhile can't have taken it into account.
  socket.pause();
  begin(socket);
  socket.tell("execute", { stmt: { sql: insert("debit") } });
  await new Promise((wake) => setTimeout(wake, 300));
  socket.tell("execute", { stmt: { sql: insert("credit") } });
  socket.resume();
  assert((await socket.hear()).error, place);
  for (const _ of [1, 2]) assert.equal((await socket.hear()).error?.code, "TRANSACTION_ABORTED", place);

  assert.equal((await socket.run(insert("later"))).type, "response_ok", place);
  const { response } = await socket.run("DELETE FROM t RETURNING v");
  assert.deepEqual(response.result.rows, [[{ type: "text", value: "later" }]], place);
  socket.close();
}
