// Sends requests to one database, and sorts failures by whether anything can have committed.

import { addressOf } from "./address.js";
import { failure, fromServer, LibsqlError } from "./errors.js";
import { unanswered } from "./network.js";
import { Turns } from "./turns.js";

/** @import { Config } from "../types.js" */
/** @import { Answer, Request } from "./protocol.js" */

/**
 * @typedef {{ method?: string, body?: string, signal?: AbortSignal }} Message
 * @typedef {{ status: number, retryAfter?: string | null, text: string }} Reply
 * @typedef {(path: string, message: Message) => Promise<Reply>} Send Sends once, and follows no redirect.
 * @typedef {(base: string, headers: Record<string, string>) => Send} Transport
 */

const NAME = "tidewell-js-0.5.0";
// Kept from the start, since a test may replace the timers with ones that never fire.
const { setTimeout } = globalThis;

/**
 * @param {number} ms
 * @returns {Promise<void>}
 */
export function sleep(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/**
 * @param {string} name
 * @param {unknown} value
 */
function amount(name, value) {
  if (typeof value === "number" && value >= 0) return value;
  throw new TypeError(`${name} must be a number that is 0 or more, and not ${String(value)}`);
}

/** @param {string} text */
function parsed(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/**
 * @param {Config["fetch"]} [own] The program's, in place of the runtime's.
 * @returns {Transport}
 */
function fetchTransport(own) {
  return (base, headers) => async (path, message) => {
    /** @type {RequestInit} */
    const init = { ...message, headers, redirect: "manual" };
    const reply = await (own ? own(new globalThis.Request(base + path, init)) : fetch(base + path, init));
    return { status: reply.status, retryAfter: reply.headers.get("retry-after"), text: await reply.text() };
  };
}

export class Endpoint {
  #send;
  #retryMs;
  #queries;
  #writes;

  /**
   * @param {Config} config
   * @param {Transport} [transport] For a program that gives no `fetch`.
   */
  constructor(config, transport = fetchTransport()) {
    const { base, token } = addressOf(config);
    /** @type {Record<string, string>} */
    const headers = { "content-type": "application/json", "x-libsql-client-version": NAME };
    if (token) headers.authorization = `Bearer ${token}`;
    this.#send = (config.fetch ? fetchTransport(config.fetch) : transport)(base, headers);
    this.#retryMs = amount("retryMs", config.retryMs ?? 30_000);
    const turns = amount("concurrency", config.concurrency ?? 20) || Number.POSITIVE_INFINITY;
    this.#queries = new Turns(turns);
    this.#writes = new Turns(turns);
  }

  /**
   * Sends one request, once.
   * @param {string | null} baton
   * @param {Request[]} requests
   * @returns {Promise<Answer>}
   */
  post(baton, requests) {
    const body = JSON.stringify({ baton, requests });
    return this.send("v3/pipeline", { method: "POST", body }, (answer) => answer?.results?.length === requests.length);
  }

  /**
   * The same for any path under the database's URL.
   * @param {string} path
   * @param {Message} message
   * @param {(answer: any) => boolean} isWhole
   */
  async send(path, message, isWhole) {
    let reply;
    try {
      reply = await this.#send(path, message);
    } catch (error) {
      throw unanswered(error);
    }
    const answer = parsed(reply.text);
    if (reply.status === 200 && isWhole(answer)) return answer;
    if (reply.status !== 200 && typeof answer?.code === "string") {
      const error = fromServer(answer);
      // The message has the exact delay, which the header rounds up to seconds.
      const seconds = Number(reply.retryAfter);
      if (error.retryAfterMs !== undefined && seconds) error.retryAfterMs = 1000 * seconds;
      throw error;
    }
    // A proxy has answered. It may have passed the request on, unless it turned it away.
    const isTurnedAway = reply.status >= 300 && reply.status < 500;
    const why = `the answer is not Tidewell's: status ${reply.status}, ${JSON.stringify(reply.text.slice(0, 200))}`;
    throw failure(isTurnedAway ? "SERVER_ERROR" : "OUTCOME_UNKNOWN", why);
  }

  /**
   * Runs work that starts a stream, in its turn, and again after each refusal. A refusal has committed nothing.
   * Writes may all be waiting for a lock whose holder needs a query. So queries have turns of their own, and requests
   * that continue a transaction take none.
   * @template T
   * @param {() => Promise<T>} work
   * @param {boolean} mayWait Whether it may wait for the write lock.
   * @returns {Promise<T>}
   */
  start(work, mayWait) {
    const end = Date.now() + this.#retryMs;
    return (mayWait ? this.#writes : this.#queries).take(async () => {
      for (;;) {
        try {
          return await work();
        } catch (error) {
          const ms = error instanceof LibsqlError ? error.retryAfterMs : undefined;
          if (ms === undefined || Date.now() + ms > end) throw error;
          // Clients that were refused together don't return together.
          await sleep(ms * (1 + Math.random() / 4));
        }
      }
    });
  }
}
