// Sends a request through Node's own HTTP client, which takes a fraction of the CPU that its `fetch` does.

import { request as requestInClear } from "node:http";
import { request as requestWithTls } from "node:https";
import { TLSSocket } from "node:tls";
import { urlToHttpOptions } from "node:url";

/** @import { Transport } from "./endpoint.js" */

/** Both are what `fetch` allows. */
const CONNECT_MS_MAX = 10_000;
const SILENCE_MS_MAX = 300_000;

/**
 * Whether it has yet to connect or to finish its TLS handshake. Until then no byte of a request leaves.
 * @param {import("node:net").Socket | null} socket
 */
function isOpening(socket) {
  if (!socket || socket.destroyed) return false;
  return socket.connecting || (socket instanceof TLSSocket && !socket.getPeerFinished());
}

/** @type {Transport} */
export function nodeTransport(base, headers) {
  const { protocol, hostname, port, path: root } = urlToHttpOptions(new URL(base));
  const request = protocol === "https:" ? requestWithTls : requestInClear;
  return (path, { method, body, signal }) =>
    new Promise((resolve, reject) => {
      const sent = request({ hostname, port, path: root + path, method, headers, signal, timeout: SILENCE_MS_MAX });
      /** @param {string} code */
      const giveUp = (code) => sent.destroy(Object.assign(new Error("timed out"), { code }));
      sent.on("timeout", () => giveUp("ETIMEDOUT"));
      if (!sent.reusedSocket) {
        const timer = setTimeout(() => isOpening(sent.socket) && giveUp("UND_ERR_CONNECT_TIMEOUT"), CONNECT_MS_MAX);
        sent.on("close", () => clearTimeout(timer));
      }
      sent.on("error", reject).on("response", (reply) => {
        /** @type {Buffer[]} */
        const parts = [];
        reply.on("error", reject).on("data", (part) => parts.push(part));
        reply.on("end", () => {
          // An answer may be too long for a string, and an error in an event's handler would end the process.
          try {
            const text = Buffer.concat(parts.splice(0)).toString();
            resolve({ status: reply.statusCode ?? 0, retryAfter: reply.headers["retry-after"], text });
          } catch (error) {
            reject(error);
          }
        });
      });
      sent.end(body);
    });
}
