// A transaction on a socket commits, though large requests that wait for its lock, and too many streams, came first.

import assert from "node:assert/strict";
import { ready } from "./sockets.js";

const socket = await ready();
const tell = (request_id, type, stream_id, fields) => socket.say({ type: "request", request_id, request: { type, stream_id, ...fields } });
for (const sql of ["BEGIN", "INSERT INTO t VALUES ('first')"]) await socket.run(sql);

const [STREAMS, WRITERS, OPEN, WRITE, COMMIT] = [1030, 150, 1, 2, 3];
const large = { stmt: { sql: `INSERT INTO t VALUES ('${"x".repeat(70_000)}')` } };
for (let id = 1; id < STREAMS; id++) tell(OPEN, "open_stream", id);
for (let id = 1; id <= WRITERS; id++) tell(WRITE, "execute", id, large);
tell(WRITE, "execute", STREAMS - 1, large);
tell(OPEN, "close_stream", STREAMS - 1);
tell(COMMIT, "execute", 0, { stmt: { sql: "COMMIT" } });

const failures = [];
const closed = socket.ended.then((why) => ({ closed: why }));
for (let left = STREAMS + WRITERS + 2; left > 0; left--) {
  const answer = await Promise.race([socket.hear(), closed]);
  assert(!answer.closed, answer.closed);
  if (answer.error) failures.push([answer.request_id, answer.error.code]);
}
assert.deepEqual(failures, [...Array(STREAMS - 1024).fill([OPEN, "OVERLOADED"]), [WRITE, "OVERLOADED"]]);
socket.close();
