// Sends BEGIN down a socket as @libsql/client does, on a network that holds up what follows until the server has spoken.

import WebSocket from "ws";
import { authToken, url } from "./script.js";

const socket = new WebSocket(url.replace("http", "ws"), "hrana2", { autoPong: false });
const send = (request_id, request) =>
  socket.send(JSON.stringify({ type: "request", request_id, request: { stream_id: 0, ...request } }));
socket.on("open", () => {
  socket.send(JSON.stringify({ type: "hello", jwt: authToken }));
  send(0, { type: "open_stream" });
  send(1, { type: "execute", stmt: { sql: "BEGIN", want_rows: true } });
});
socket.once("ping", (number) => {
  send(2, { type: "close_stream" });
  socket.pong(number);
});
socket.on("message", (text) => {
  const { request_id, error } = JSON.parse(text);
  if (request_id !== 1) return;
  console.log(error?.code ?? "it began");
  socket.close();
});
