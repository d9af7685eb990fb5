// A bare WebSocket client, for the scripts that test what no well-behaved one does.

import assert from "node:assert/strict";
import { on, once } from "node:events";
import WebSocket from "ws";

export const { GATEWAY, TOKEN } = process.env;
export async function call(method, path, body) {
  const response = await fetch(`${GATEWAY}${path}`, { method, headers: { authorization: `Bearer ${TOKEN}` }, body: JSON.stringify(body) });
  return response.json().catch(() => null);
}
export const newToken = async (more) => (await call("POST", "/api/v1/databases/shop/tokens", { access: "read_write", ...more })).token;

export async function connect(protocols = ["hrana3"], path = "/db/shop/", headers = {}) {
  const socket = new WebSocket(GATEWAY.replace("http", "ws") + path, protocols, { headers });
  const messages = on(socket, "message");
  socket.ended = once(socket, "close").then(([code, reason]) => `${code} ${reason}`);
  socket.say = (message) => socket.send(JSON.stringify(message));
  socket.hear = async () => JSON.parse((await messages.next()).value[0]);
  socket.hello = (jwt) => (socket.say({ type: "hello", jwt }), socket.hear());
  socket.tell = (type, fields) => socket.say({ type: "request", request_id: 0, request: { type, stream_id: 0, ...fields } });
  socket.ask = (type, fields) => (socket.tell(type, fields), socket.hear());
  socket.run = (sql) => socket.ask("execute", { stmt: { sql } });
  await once(socket, "open");
  return socket;
}

export async function ready(token = TOKEN, ...address) {
  const socket = await connect(...address);
  assert.equal((await socket.hello(token)).type, "hello_ok");
  assert.equal((await socket.ask("open_stream")).response.type, "open_stream");
  return socket;
}
