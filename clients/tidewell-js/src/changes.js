// Follows a database's changed rows.

import { Endpoint, sleep } from "./endpoint.js";
import { hasCode } from "./errors.js";
import { isMisaddressed } from "./network.js";
import { fromBase64 } from "./values.js";

/** @import { Batch, ChangesConfig } from "../types.js" */

/** Shorter than most proxies let a request go unanswered. */
const WAIT_MS = 25_000;
/** A connection that has been silent for this long is taken for lost. */
const SILENCE_MS_MAX = 120_000;
const RETRY_AFTER_MS = 1000;

/** @param {Record<string, any> | undefined} row */
function decode(row = {}) {
  for (const [name, value] of Object.entries(row)) {
    if (value?.type === "blob") row[name] = fromBase64(value.base64);
    else if (value?.type === "integer") row[name] = BigInt(value.value);
  }
}

/**
 * A read changes nothing, so it is sent again after any passing failure.
 * @param {Endpoint} endpoint
 * @param {URLSearchParams} query
 * @param {ChangesConfig} config
 * @param {boolean} hasWorked An unknown host is an outage only if that address has worked before.
 * @returns {Promise<Batch | undefined>} Nothing once the signal has been given.
 */
async function ask(endpoint, query, { signal, retryMs = Number.POSITIVE_INFINITY }, hasWorked) {
  let end;
  while (!signal?.aborted) {
    // `AbortSignal.any` would leave something on the caller's signal for each request.
    const request = new AbortController();
    const abort = () => request.abort();
    const timer = setTimeout(abort, SILENCE_MS_MAX);
    signal?.addEventListener("abort", abort);
    try {
      const isWhole = (/** @type {any} */ answer) => typeof answer?.cursor === "string";
      return await endpoint.send(`changes?${query}`, { signal: request.signal }, isWhole);
    } catch (error) {
      if (signal?.aborted) return;
      if (!hasWorked && isMisaddressed(error)) throw error;
      end ??= Date.now() + retryMs;
      if (!hasCode(error, "UNAVAILABLE", "OVERLOADED", "OUTCOME_UNKNOWN") || Date.now() >= end) throw error;
      await sleep((error.retryAfterMs ?? RETRY_AFTER_MS) * (1 + Math.random() / 4));
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
}

/**
 * @param {ChangesConfig} config
 * @returns {AsyncGenerator<Batch, void>}
 */
export async function* changes(config) {
  const { tables, limit, cursor } = config;
  if (
    tables !== undefined &&
    !(Array.isArray(tables) && tables.length > 0 && tables.every((it) => /^[^,]+$/.test(it)))
  ) {
    throw new TypeError("tables must be an array of one or more names, with no comma in any");
  }
  const endpoint = new Endpoint(config);
  const given = { cursor: cursor ?? "", tables: tables?.join(",") ?? "", limit: String(limit ?? "") };
  const query = new URLSearchParams({ ...given, wait_ms: String(WAIT_MS) });
  for (let batch = await ask(endpoint, query, config, false); batch; batch = await ask(endpoint, query, config, true)) {
    if (batch.transactions.length === 0 && batch.cursor === query.get("cursor")) continue;
    query.set("cursor", batch.cursor);
    for (const { changes } of batch.transactions) {
      for (const { key, before, after } of changes) for (const row of [key, before, after]) decode(row);
    }
    yield batch;
  }
}
