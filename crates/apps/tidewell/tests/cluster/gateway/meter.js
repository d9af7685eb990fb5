// Every way of reading, through a proxy that counts the bodies of the answers.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { openHttp, openWs } from "@libsql/hrana-client";
import WebSocket, { WebSocketServer } from "ws";

const { GATEWAY, TOKEN } = process.env;
const headers = { authorization: `Bearer ${TOKEN}` };
const api = async (path, body) => (await fetch(`${GATEWAY}/api/v1/${path}`, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) })).json();

let counted = 0;
const proxy = http.createServer((request, response) => {
  const onward = http.request(GATEWAY + request.url, { method: request.method, headers: request.headers }, (answer) => {
    response.writeHead(answer.statusCode, answer.headers);
    // A client's probe of the protocol's version reaches no database.
    if (!/\/v3(-protobuf)?$|\/v2$/.test(request.url)) answer.on("data", (part) => (counted += part.length));
    answer.pipe(response);
  });
  request.pipe(onward);
});
new WebSocketServer({ server: proxy }).on("connection", async (near, request) => {
  near.pause();
  const far = new WebSocket(GATEWAY.replace("http", "ws") + request.url, near.protocol);
  far.on("message", (message, binary) => ((counted += message.length), near.send(message, { binary })));
  near.on("message", (message, binary) => far.send(message, { binary }));
  await once(far, "open");
  near.resume();
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const root = `http://127.0.0.1:${proxy.address().port}`;

const sql = (open) => async (name) => {
  const client = open(`${root}/db/${name}/`);
  const version = await client.getVersion();
  const stream = client.openStream();
  for (let id = 0; id < 100; id++) await stream.query(["SELECT * FROM t WHERE rowid = ?", [id]]);
  for (const useCursor of version === 3 ? [false, true] : [false]) {
    const batch = stream.batch(useCursor);
    await Promise.all([batch.step().query("SELECT * FROM t"), batch.execute()]);
  }
};
const get = (path, options) => async (name) => {
  const response = await fetch(root + path.replace("NAME", name), { headers, ...options });
  assert.equal(response.status, 200, path);
  await response.arrayBuffer();
};
const ws = (url) => url.replace("http", "ws");
// Each with the bytes that may go uncounted: a socket's greeting, and the opening of its stream.
const ways = {
  json: [sql((url) => openHttp(url, TOKEN, undefined, undefined, 2)), 0],
  protobuf: [sql((url) => openHttp(url, TOKEN, undefined, undefined, 3)), 0],
  "socket-json": [sql((url) => openWs(ws(url), TOKEN, 2)), 100],
  "socket-protobuf": [sql((url) => openWs(ws(url), TOKEN, 3)), 100],
  cursor: [get("/db/NAME/v3/cursor", { method: "POST", body: '{"batch":{"steps":[{"stmt":{"sql":"SELECT * FROM t"}}]}}' }), 0],
  replica: [get("/db/NAME/replica/v2/pipeline", { method: "POST", body: '{"requests":[{"type":"execute","stmt":{"sql":"SELECT * FROM t"}},{"type":"close"}]}' }), 0],
  first: [get("/db/NAME/v1/execute", { method: "POST", body: '{"stmt":{"sql":"SELECT * FROM t"}}' }), 0],
  export: [get("/api/v1/databases/NAME/file"), 0],
  dump: [get("/db/NAME/dump"), 0],
  changes: [get("/db/NAME/changes?limit=10000"), 0],
  pull: [get("/db/NAME/pull-updates", { method: "POST", body: "" }), 0],
};

await api("databases", { name: "source" });
const fill = "CREATE TABLE t AS WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 5000) SELECT i, randomblob(300) FROM n";
await fetch(`${GATEWAY}/db/source/v1/execute`, { method: "POST", headers, body: JSON.stringify({ stmt: { sql: fill } }) });
const misses = [];
for (const [name, [read, slack]] of Object.entries(ways)) {
  await api("databases", { name, row_changes: name === "changes", from: { database: "source" } });
  counted = 0;
  await read(name);
  const { bytes_sent } = await api(`databases/${name}/usage`);
  console.error(name, counted, bytes_sent);
  if (counted < 1e5 || bytes_sent > counted || bytes_sent < counted - slack) misses.push({ name, counted, bytes_sent });
}
assert.deepEqual(misses, []);
process.exit(0);
