// Sends requests to one database, and sorts failures by whether anything can have committed.

import { addressOf } from "./address.js";
import { failure, fromServer, LibsqlError } from "./errors.js";

/** @import { Config } from "../types.js" */
/** @import { Answer, Request } from "./protocol.js" */

/**
 * @typedef {{ method?: string, body?: string, signal?: AbortSignal }} Message
 * @typedef {{ status: number, retryAfter?: string | null, text: string }} Reply
 * @typedef {(path: string, message: Message) => Promise<Reply>} Send Sends once, and follows no redirect.
 * @typedef {(base: string, headers: Record<string, string>) => Send} Transport
 */

const NAME = "tidewell-js-0.4.0";
/** Failures of a connection that was never made. */
const UNSENT = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];
// Kept from the start, since a test may replace the timers with ones that never fire.
const { setTimeout } = globalThis;

/**
 * @param {number} ms
 * @returns {Promise<void>}
 */
export function sleep(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** @param {any} error */
function unanswered(error) {
  const reason = [error?.message, error?.cause?.message || error?.cause?.code || error?.code]
    .filter(Boolean)
    .join(": ");
  return UNSENT.includes(error?.cause?.code ?? error?.code)
    ? failure("UNAVAILABLE", `the gateway can't be reached, so nothing was sent (${reason})`, error)
    : failure("OUTCOME_UNKNOWN", `a network error left this request with no answer (${reason})`, error);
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
  #freeTurns;
  /** @type {Set<() => void>} */
  #waiting = new Set();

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
    this.#retryMs = config.retryMs ?? 30_000;
    this.#freeTurns = (config.concurrency ?? 20) || Number.POSITIVE_INFINITY;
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
   * Requests that continue a transaction take no turn, since those that have one may wait for its lock.
   * @template T
   * @param {() => Promise<T>} work
   * @returns {Promise<T>}
   */
  async start(work) {
    const end = Date.now() + this.#retryMs;
    if (this.#freeTurns > 0) this.#freeTurns--;
    else await new Promise((resolve) => this.#waiting.add(() => resolve(undefined)));
    try {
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
    } finally {
      this.#passTurn();
    }
  }

  #passTurn() {
    const [next] = this.#waiting;
    if (this.#waiting.delete(next)) next();
    else this.#freeTurns++;
  }
}
